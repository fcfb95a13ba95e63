# A planned failover cannot drain on full disks

Found by a model tester.

## Symptom

With idle hosts and no backlog, it timed out while `failover_ready` was true. It was a regression of [the reserve's classes](../disk-reserve.md), and was never released.

## Cause

The drain needs one watermark per stream, and only rollbacks and failbacks could use the space below three quarters of the reserve.

## Fix

A quiesced group's watermarks are in that class too.

**Open,** from the same tester: a synchronous `rollback --volume` is checked only against disks that are already full. The volumes' size would refuse most rollbacks of large volumes needlessly, so a fix needs the changed bytes from the copies. Not attempted.

## Test

`test_planned_failover_without_a_backlog_finishes_on_full_disks`; for the open case, `test_synchronous_rollback_of_one_volume_does_not_fill_the_disks`.

## Cost

None.
