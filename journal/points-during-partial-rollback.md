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

An earlier coordinator would skip the barrier, so this needs cluster version 5. A synchronous group is unchanged: each host resyncs inside its session as soon as it has overwritten.
