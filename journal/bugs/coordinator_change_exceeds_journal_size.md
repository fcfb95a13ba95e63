# A new coordinator let the journal exceed its bound

Found by an independent model tester (`coordinator_change_exceeds_journal_size.py`).

## Symptom

With the coordinator killed and another appliance paused for 1 s, the journal reached 1.48 times `journal_size`.

## Cause

A stream that had not reported counted as empty, so the others got its share.

## Fix

Until every stream has reported, or for 2 s, a new coordinator only renews the limits that the streams have.

## Rejected

Assuming that the missing streams fill the rest of `journal_size` still gave 1.39: a paused primary also keeps the unused part of
its old limit.

## Test

`LogBudgetTest.ANewCoordinatorLeavesRoomForTheStreamsThatHaveNotReported`.

## Cost

Appends can wait for up to 2 s after such a change.
