# A new coordinator let the journal exceed its bound

Found by an independent model tester (`coordinator_change_exceeds_journal_size.py`).

## Symptom

With the coordinator killed and another appliance paused for 1 s, the journal reached 1.48 times `journal_size`.

## Cause

A stream that had not reported counted as empty, so the others got its share.

## Fix

Until every stream has reported, or for 2 s, the budget assumes that the missing ones fill the rest of the journal.

## Test

`LogBudgetTest.ANewCoordinatorLeavesRoomForTheStreamsThatHaveNotReported`.

## Cost

Appends can wait for up to 2 s after such a change.
