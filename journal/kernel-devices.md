# Block devices through the kernel's NBD driver

## Problem

A volume needed a loop device, FUSE and `qemu-nbd` ([attaching.md](attaching.md)). In a trial with databases, an orderly
shutdown stopped those helpers before the unmount and lost a file, `nbd-client` returned EIO at a restart of the splitter, and the
loss of a recovery appliance crashed a failed-over PostgreSQL.

## Surviving a restart of the splitter

The driver never reconnects, and resends a request only from its timeout handler. These options come from reading
`nbd_xmit_timeout` in Linux 6.1; only the last was built.

| Option | Consequence |
|---|---|
| A short `NBD_ATTR_TIMEOUT` | It also kills the socket of any slow request, so a synchronous write during a link cut is resent again and again. |
| No timeout | The handler resends a request only if its socket was replaced, but runs every 30 s. |
| A local proxy | A further process and copy on every production write. |
| No timeout, and `queue/io_timeout` of 2 s (kept) | Resends promptly and never kills a socket. The kernel logs each waiting request every 2 s. |

The supervisor keeps no copy of the socket. It offers a new one at its start and after each `NBD_CMD_LINK_DEAD`, and the kernel
drops an offer that it does not need. That is harmless because a connection fences others only at its first write. The attachment
id and restore generation are in the device's backend string, and the sequence is the monotonic clock, so no file can disagree with
the kernel. A live socket cannot be replaced, so an open connection follows a volume's growth.

## One service

A unit per volume would have needed no control socket. But its readiness would make one late volume delay `remote-fs-pre.target`,
and a mount that requires a unit is restarted with it. So there is one supervisor, and mounts wait for udev's links.

## The proxy

A timeout on requests alone cannot tell a slow appliance from a dead one. A flush costs no I/O at the recovery site, so it is the
heartbeat. All figures are from one 32-core machine with a load average of 45 to 60.

| Longest 4 KiB write when the primary, which also serves the connection, gets | Three runs |
|---|---|
| SIGKILL | 0.45, 0.31, 0.35 s |
| SIGSTOP | 1.07, 1.23, 1.22 s |

Those ran natively, on a local cluster with three appliances, with a thread in the kernel's role and no TLS. In that setup, a failover
of 600 volumes and their 600 connections took 0.57 s (one run).

The figures below are single runs of `TIDEMARK_FULL_SCALE=1` `test_attach.py`, on two CPUs in software emulation.

| 600 volumes in one guest | Credentials loaded per connection | Shared (kept) |
|---|---|---|
| Failover and `attach` | 283 s | 306 s |
| Longest I/O round after SIGKILL of their appliance | 69 s | 10 s |

The guess that loading credentials also limited `attach` was wrong. With 150 local volumes, udev had used 49 CPU-seconds since boot,
systemd 28 and the supervisor 8. The time on a real kernel is not measured.

## Where that time went

`perf` in the guest, with 100 devices, put 18% of all samples in `/bin/echo`. Our udev rule ran it twice per device, to take the name
out of the backend string. The backend is now the list of links itself. udev also read each device twice, on "add" and on "change".
The test harness took another 11% by polling the guest agent ten times a second.

| `bench/run many-devices`, side by side at a load average of 31 | Seconds | CPU seconds: udev | systemd and D-Bus | Supervisor |
|---|---|---|---|---|
| With the program and both probes | 155 | 142 | 45 | 62 |
| Without them (kept) | 79 | 41 | 24 | 51 |

The supervisor's share is TLS, udev's reads through the proxy, and the kernel's work for each device. Without emulation or a
driver, it attaches 600 volumes in about 2 s.

The slow move between appliances was blamed on emulation, because the native run above had no TLS. That was wrong.

| `bench/run many-proxies`: slowest write when all 600 devices lose their appliance | Seconds | Load average |
|---|---|---|
| All handshakes at once, on the event loops | 3.0 to 3.9 | 59 to 74 |
| The certificate chain is built once and has no root: 18% fewer samples in the client's libcrypto | 5.4 to 15.5 | 64 to 74 |
| Four handshakes at once per appliance | 3.0 to 3.3, and 14 to 44 | 31, and 80 to 85 |
| Eight at once, on worker threads at both ends (kept) | 0.7 to 1.5, and 4.7 | 29 to 33, and 78 |

The limit does not shorten the move. It shortened the appliance's view changes meanwhile from 1.8 s to 0.3 s. About half of each
handshake was P-384, which that machine's OpenSSL configuration prefers; Tidemark leaves the choice of group to it. Session
resumption was not built, because a resumed session skips the revocation check.

## What the guests found

- `mkfs` failed its discard with EIO. The splitter claims a block device through a second descriptor, and the kernel then refuses
  `fallocate` on the first.
- `systemctl stop` of a service and its mounts in one command is unordered without `RequiresMountsFor=`.
- The memory-pressure step also passes without `PR_SET_IO_FLUSHER`, so it does not reproduce the deadlock. The test checks separately
  that the call succeeds under the packaged units.

## Not done

A failed-over write still takes a round trip to the primary, a wait for the stream's previous grant, its own grant, and a round trip
to the backups. Concurrent grants would remove the wait. Two round trips need the data to reach the backups while the grant is in
flight, and a rule for committing it before they know its number.
