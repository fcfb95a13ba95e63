# Points during a rollback of some volumes

## Problem

At full size, `rollback --volume` of 70 volumes took 11.7 s. The other volumes kept writing, and the whole group had no point for 10.3 s.

## Which points are sound

| Period | The journal's image of a restored volume | Sound |
|---|---|---|
| The hosts overwrite | Its earlier content, as long as no restored block is sent | Yes. No client can see the volume, so the rollback may take effect later. A failover served that content before too. |
| Some hosts have sent their restored blocks | Earlier content on some hosts, and restored content on others | No |
| A host sends them | Half restored | No |

So the gap must last from the first restored block's GSN on any host to the last one's. It need not include the overwrite, nor the transfer: a block gets its GSN when it is read.

## Options

| Option | Outcome |
|---|---|
| Each host closes its ranges when it has overwritten | Not built. The gap would include the difference between the fastest and the slowest host. |
| Each host closes them when it learns that the rollback has ended | Wrong: one host can reopen before another has closed. |
| A barrier: all hosts close, and then the rollback ends (kept) | One more exchange of reports. |
| Resync into the spill (kept) | The gap ends with the local reads. Later points wait for the same bytes as before. |
| A revert record per volume | Not built. It alone removes the resync, but changes the journal's format and every reader. |

An earlier coordinator would skip the barrier, so this needs cluster version 5.

A synchronous host resyncs inside its session as soon as it has overwritten. It keeps its ranges until then, and needs no barrier, because they stay closed until the rollback ends.
A restart must not reopen them: the write log has retired the resynced blocks, so no mark would prevent it. A stream that starts with a partly overwritten volume therefore keeps them closed.
The transfer stays inside the gap. A spill would end the gap earlier, but synchronous writes would wait behind it.

## Measurements

A local cluster of 4 hosts with buffers of 64 MiB, over a link of 50 MB/s and 40 ms. One volume per host was restored in full, while the others took 2,000 writes/s. Each figure is one run on a busy machine.

| Restored | Gap before | Gap now | The command, before | Now |
|---|---|---|---|---|
| 4 × 8 MiB | 1.5 s | 0.2 s | 2.6 s | 3.3 s |
| 4 × 64 MiB | 12.6 s | 0.55 s | 13.9 s | 14.8 s |

The gap still grows with the restored bytes of one host, at the speed of its volume and its spill. Above a second of that, only a revert record per volume would help.
Without the barrier, the scenario `partial_rollback_points` finds an inconsistent point in 1 of 16 seeds.
