# A splitter's restart undid a rollback of some volumes

Found by an independent model tester (`sync_repair_undoes_partial_rollback.py`).

## Symptom

After a crash during the rollback and a later restart, one volume had its damaged content again, beside a rolled-back one.

## Cause

The restored blocks were resynced outside a sync session. The repair at the next start copied the last session's image over
them.

## Fix

A finished rollback stores the stream's committed GSN as `full_resync_gsn`, so no earlier session repairs the volume.
`volume accept --keep recovery` had the same mistake; the coordinator now names the image at the end of that resync.

## Test

`test_rollback_outcome.py::test_restart_does_not_undo_a_rollback_of_some_volumes`.

## Cost

None.
