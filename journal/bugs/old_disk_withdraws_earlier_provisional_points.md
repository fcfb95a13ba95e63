# An old disk withdraws the provisional points of an earlier power loss

Open.

## Symptom

A host loses power, and restarts with its current disk. Before the background comparison ends, it restarts again with an old disk. The refusal also withdraws the
points between the two restarts, which were correct. They were marked `provisional`.

## Cause

`VolumeTrust::adopt_epoch` continues an unfinished provisional interval, so `last_trusted_gsn` stays at the point before the first restart.

## Why no fix is possible

Let P be a provisional point between the restarts. The comparison had not ended by the second restart, so some block B was not read in that run. Compare two histories:

1. The first run has the current disk. The second gets a copy that lacks a flushed write to B.
2. Both runs have that copy.

No node reads B before the second run, and both disks pass the checks of each start. So every message and stored byte is the same in both, and so is what the second run finds. A block device has no attribute that shows a replacement,
and a file's attributes also change when the same old copy is moved. P is right in the first history. In the second it can be wrong: the resync has skipped unreplicated writes that the copy lacks.
Any rule gives both histories one outcome, so one that keeps P offers a wrong point. Only reading the whole volume before the first point separates them, which gives up the same points after every crash.

## Attempt

Each epoch began a provisional interval of its own. The expected failure then passed. But the second history, now `RefusalWithdrawsThePointsOfAnEarlierRunOnTheSameOldCopy`, kept its point offered, so the change was undone.

| Other option | Assessment, from the code |
|---|---|
| Keep the points if the differing block had already compared equal | It proves that the disk has changed since, but not that the earlier disk was current. The test's block is the last to be compared. |
| Keep the points before the interval's first record | The test writes nothing, but it is unsafe. An old disk also lacks the flushed writes that were not replicated before the power loss, so the resync sends no record for them. Those points then lack them, and have the other hosts' later writes. |
| Mark no point provisional until a client opens the volume | Safe, but applications connect as the host boots, so it keeps about a second. |

The bug needs an old disk that passes the checks of the second start. If it lacks a logged or fingerprinted write from between the restarts, it is refused at that start, and no point is withdrawn
(`test_old_disk_that_lacks_a_write_since_an_earlier_power_loss_withdraws_no_point`). So the withdrawn points mostly have no new write of that volume.

## Test

`test_old_disk_keeps_the_points_since_an_earlier_power_loss`, which is expected to fail.
