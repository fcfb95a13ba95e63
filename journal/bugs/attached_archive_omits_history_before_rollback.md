# A new archive omitted the journal's history before a rollback

Found by a model tester.

## Symptom

The points before a rollback or failover were uploaded, but never restored, although the journal had them all.

## Cause

Only the newest image got a base. If the revert was uploaded first, and its target preceded the log, that base was at the revert.

## Fix

Each earlier unreadable interval of the log gets a base, while the journal has it.

## Test

`test_archive_obligations.py::test_new_archive_has_the_history_before_a_rollback`

## Cost

One full copy of the stream per such interval.
