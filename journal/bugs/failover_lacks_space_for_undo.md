# `failover_ready` ignores the undo of a synchronous `rollback --volume`

Found by a model tester.

## Symptom

After the source site's loss during such a rollback, `failover` waited on full disks while `failover_ready` was true.

## Cause

The failover first writes the restored blocks back. Those are ordinary writes, and the readiness considered only the fixed batches for which space is reserved.

## Fix

The rollback [begins only with room for its undo](volume_rollback_fills_the_disks.md). If something else takes that room, `failover_ready` is false, and names the disks. The failover finishes once space is free.

| Option | Why not |
|---|---|
| Let the undo use the reserve | It is as large as the restored blocks. |
| Serve the newest offered point instead | It would lose the other volumes' acknowledged writes. |
| Estimate the undo by the volumes' size | Most rollbacks of large volumes would make the health critical. |

The estimate is the log that the streams have appended since the rollback began. It is too low if the restored blocks are zeros or compress better than those that they replace, until the disk is full.

## Test

`test_failover_is_not_ready_without_space_to_undo_a_rollback`. The failover still waits on full disks, so `test_failover_during_a_rollback_of_one_volume_needs_no_free_space` is expected to fail.

## Cost

The estimate includes the writes to the streams' other volumes, so `failover_ready` can be false on a nearly full disk although the undo would fit.
