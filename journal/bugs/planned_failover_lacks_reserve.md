# A planned failover cannot drain on full disks

Found by a model tester.

## Symptom

With idle hosts and no backlog, it timed out while `failover_ready` was true. It was a regression of [the reserve's classes](../disk-reserve.md), and was never released.

## Cause

The drain needs one watermark per stream, and only rollbacks and failbacks could use the space below three quarters of the reserve.

## Fix

A quiesced group's watermarks are in that class too.

The same tester found that [a synchronous `rollback --volume` can fill the disks](volume_rollback_fills_the_disks.md).

## Test

`test_planned_failover_without_a_backlog_finishes_on_full_disks`.

## Cost

None.
