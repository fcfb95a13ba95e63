# A rebuild that waited for its turn accumulated memory

Found by an independent model tester (`waiting_rebuild_accumulates_memory.py`).

## Symptom

The primary grew by 140 bytes per write of a failed-over volume, and then sent one message above the size limit.

## Cause

Changes of the connection table were queued for the session's next message, and a waiting rebuild sends none.

## Fix

The table's snapshot is queued when the catch-up begins, and no change before that.

## Test

`FitnessTest.WaitingRebuildQueuesNoConnectionChanges` in `recovery_test`.

## Cost

None.

**Later.** That test was deleted in 0.6.0; see [the review](../changed-tests.md).
