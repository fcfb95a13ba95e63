# A splitter forgot a failover if its volumes were absent in alternate runs

Found by an independent model tester (`absent_volume_forgets_failover.py`).

## Symptom

A volume that had refused writes after a failover acknowledged one after a restart.

## Cause

The copies of the group's record were ordered by a local counter, which diverges between such runs.

## Fix

They are ordered by generation, mode revision and the attachment's epoch first. A volume that is opened late contributes its record too.

## Test

`test_volume_paths.py`.

## Cost

None.
