# An old disk withdraws the provisional points of an earlier power loss

Open.

## Symptom

A host loses power, and restarts with its current disk. Before the background comparison ends, it restarts again with an old disk. The refusal also withdraws the
points between the two restarts, which were correct. They were marked `provisional`.

## Cause

`VolumeTrust::adopt_epoch` continues an unfinished provisional interval, so `last_trusted_gsn` stays at the point before the first restart.

## Why it is not fixed

Consider a second history, in which the old disk arrives at the first restart, and the second restart changes nothing. Its points between the restarts are wrong:
they combine the stream's blocks with writes of clients that have read the old disk. In both histories, the disk passes the checks of each start, and the first comparison
ends before the block that differs. Only that block's content between the restarts distinguishes them, and nothing has read it.

| Option | Assessment, from the code; none was built |
|---|---|
| Begin a new interval at each start | Keeps the wrong points of the second history. |
| Keep the points if the differing block had already compared equal | It proves that the disk has changed since, but not that the earlier disk was current. The test's block is the last to be compared. |
| Keep the points before the interval's first record | The test writes nothing, but it is unsafe. An old disk also lacks the flushed writes that were not replicated before the power loss, so the resync sends no record for them. Those points then lack them, and have the other hosts' later writes. |
| Mark no point provisional until a client opens the volume | Safe, but applications connect as the host boots, so it keeps about a second. |

The bug needs an old disk that passes the checks of the second start. If it lacks a logged or fingerprinted write from between the restarts, it is refused at that start, and no point is withdrawn
(`test_old_disk_that_lacks_a_write_since_an_earlier_power_loss_withdraws_no_point`). So the withdrawn points mostly have no new write of that volume.

## Test

`test_old_disk_keeps_the_points_since_an_earlier_power_loss`, which is expected to fail.
