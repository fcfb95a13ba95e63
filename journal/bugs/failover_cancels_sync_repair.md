# A failover cancelled the synchronous repair of an excluded host

Found by an independent model tester (`failover_cancels_sync_repair.py`).

## Symptom

An excluded host returned with an old disk and old state files. After the failback its old block replaced an acknowledged
write. `operator_sequence` seed 29067842 had shown the same.

## Cause

A fence cancelled the repair, and a start under a fence planned none. No failback restores an excluded host.

## Fix

The repair stays pending across a fence and across restarts; reads of a fenced volume do not wait for it. If a failover has
appended records to the stream, the repair reads the last image of production.

## Test

`synchronous_repair_test.cpp`: `RepairOutlastsAFailoverThatExcludesTheHost`.

## Cost

None.
