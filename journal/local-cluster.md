# The local launcher and its link shaper

## Ports

Addresses must survive restarts, while many deployments start side by side and their nodes are killed. Binding port 0 and
remembering the result fails twice: the port is in the ephemeral range, where any outgoing connection can take it while its node
is down, and another launcher cannot see that a stopped node owns it. A machine-wide registry of port ranges would need locking
and expiry. Instead each deployment takes a random address in 127.0.0.0/8 and ports below the ephemeral range, which needs no
shared state.

## Recognizing an older etcd disk

A start counter inside and outside the data directory misses a copy taken while the member was suspended, since both belong to
one start. Always removing and adding the member needs a quorum of the other two, which a restart of the whole site lacks. The
launcher therefore compares a marker file's inode and change time, which no copy preserves. The decision runs in the node's own
process, which then executes etcd, so members can be started in any order and an emptied one simply waits.

A unit test found that a process counted as running just after SIGKILL: the signal leaves the thread's pending set before the
kernel sets `PF_EXITING`. The process-wide pending set (`ShdPnd`) keeps it, so the launcher reads that too.

## Keeping splitters out of etcd

With one authority, any splitter's certificate could write to etcd. The first attempt gave appliance certificates a reserved DNS name
and passed `--client-cert-allowed-hostname`. etcd 3.4 then fails every request to its JSON gateway with "client certificate
authentication failed", because the gateway's own connection does not pass that check. Now an intermediate authority signs appliance and
etcd certificates, and etcd trusts only that one. Tidemark still needs only the root.

## The shaper

The bandwidth is enforced where bytes enter, one quantum per connection and turn, and a pure delay follows. The queue is then the
senders' own socket buffers: bounded, fair, and without a scheduler. A shared FIFO behind a token bucket would put a control
message behind megabytes of payload.

Measured with Python senders and receivers, 40 ms, 4 s per row, on the otherwise idle 32-vCPU machine. The rate is what the
senders wrote, so it includes what was still buffered.

| Cap | Bulk connections | GB/s | Shaper cores | Round trip of a 1-byte message, median |
|---|---|---|---|---|
| 2 GB/s | 0 | 0 | 0.01 | 40.9 ms |
| 2 GB/s | 1 | 1.35 | 0.94 | 41.0 ms |
| 2 GB/s | 32 | 2.05 | 2.0 | 47.6 ms |
| none | 16 | 4.8 | 4.0 | 42.7 ms |

So the shaper costs about one core per GB/s. Two designs would avoid its copies, and neither was built. `splice` through pipes is
limited to 64 MB per unprivileged user, less than one deployment's bandwidth-delay product at long round trips. Leaving the bytes in
the receive buffer until they are due needs a buffer above `rmem_max`, and so root.
