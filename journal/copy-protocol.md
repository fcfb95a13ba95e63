# The copy protocol

## Problem

A stream must survive the loss of a recovery appliance with etcd off the write path, and a restarted appliance may bring an
old or empty disk. `docs/internals/copies.md` describes the result.

## Options

| Option | Decision |
|---|---|
| A majority quorum per stream (Raft) | Rejected without building it: surviving one loss takes three copies, 1.5 times the disk writes of two. |
| Primary and backups, with the in-sync set in etcd | Chosen. Two copies survive one loss. The cost is that a restarted copy must wait for the other member. |
| A new view for every change of the set | Rejected: each view fails the requests in flight. A view starts only when a primary does. |
| The primary hands over by a message | Rejected: the backup starts the view itself in every case (dead, restarted, full, not preferred), so there is one code path. |
| Leases for reads | Rejected: they need clocks. A read waits for a barrier through the backups, concurrently with the disk read. |
| Clearing a backup's overlays before copying them | Rejected: an in-sync backup could take over halfway. Blocks are overwritten in place instead. |

## What failed

- **Test images had a write cache**, flushed on FLUSH and once a second. The simulation failed 16 of 300 seeds with "impossible
  data": a copy reopened its files after a disk error or a restart while the client's connection, on another appliance or in
  the same process, stayed up, so acknowledged writes vanished without an error. Every write is now durable before it completes,
  and waiting writes share a flush. None of those seeds then failed that way.
- **The state file was replaced by a rename.** On a full disk, a sole member could not start a view and served no reads. It is
  now overwritten in place, which also takes one sync instead of two.
- **Overlays were verified only when read.** A system test flipped a bit in a backup's overlay, and the read failed once that
  copy was alone. The scrub now covers them.
- **Losing every copy always started an empty history.** For a failed-over group that would erase the only data because of an
  unmounted disk. Found by review; it now waits for the operator.
- **Only a sole member wrote checkpoints.** If both disks went back to before an open image's point, the image was read with
  older content and no error. Found by review. Refusing reads outside the covered ranges would work only until trimming passes
  the point, so a new pin caused a checkpoint. That left windows, and [restarts](stale-disks.md) replaced it.
- **A suspended primary stalled writes for 4.2 s** although the backup took over in 0.6 s. The first guess was the takeover
  timeout, which is also 4 s. The cause was that both of a relay's directory polls had rotated onto the suspended appliance.

## Measurements

Single runs on tmpfs, with 2 hosts and 2 appliances per site, on a 32-vCPU machine shared with builds and tests (load average 40
to 90). They show orders of magnitude only.

| Synchronous mode, 5,000 writes/s, 40 ms link | Longest write |
|---|---|
| An appliance is killed | 0.55 s, 0.88 s, 1.21 s |
| An appliance is suspended | 3.9 s and 4.2 s before the directory fix, 1.06 s after |
| An emptied appliance is rebuilt (1.3 to 1.6 GB in 1.7 to 3.1 s) | 0.22 to 0.34 s, when it joins |

| 8 KiB requests | |
|---|---|
| Test image, random reads at queue depth 1 and 32 | 3,300/s (p50 0.22 ms) and 22,000/s |
| Test image, sequential read with `nbdcopy` | 870 MB/s |
| Test image, writes on 4 volumes at `--queue-depth` 1 and 32 | 3,000/s and 8,900/s |
| Failed-over volumes, writes on 4 volumes at `--queue-depth` 1 and 64 | 3,100/s and 33,000/s |
