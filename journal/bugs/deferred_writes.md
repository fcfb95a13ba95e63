# Deferred writes were discarded, or written to another disk

Found by an independent model tester (`full_runtime_directory_loses_deferred_writes.py`, `unopenable_write_log_discards_deferred_writes.py`,
`deferred_writes_replayed_on_new_disk.py`).

## Symptom

After a kill, acknowledged writes were missing although their log had survived. The pending writes of a dead disk were written to its replacement.

## Cause

A write log that could not be opened counted as one that was lost. An unprotected volume kept its deferred log, but not the evidence that identifies
its disk.

## Fix

Writes are deferred only while both write logs are open, and a volume with a deferred log stays unopened until they are. An unprotected volume keeps
its write log, and replays only onto a disk that has those writes; otherwise its clients are refused.

`defer_writes` is now off by default. No fix changes that a killed splitter's file lacks acknowledged writes until the next start. Turn it on where
the latency of scattered writes to large volumes matters more.

## Test

`deferred_writes_test.cpp`.

## Cost

By default, a scattered write to a large volume waits for a sync of the state file. journal/crash-state.md measured 2.0 to 2.5 times the median
latency for that, on an earlier build.
