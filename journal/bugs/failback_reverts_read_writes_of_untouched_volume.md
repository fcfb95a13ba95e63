# A write that had been read from an untouched volume was reverted

Found by an independent model tester.

## Symptom

A failover left out a synchronous volume with writes in flight. Reads returned those writes. After the failback, which listed the
volume as untouched, they were gone. It reproduced only with a restart of the splitter in between.

## Cause

The fence fails the pending writes, which makes them readable. A restart then scheduled the synchronous repair, which
assumes that no client has seen a write that the journal lacks.

## Fix

After a failover, the marked regions are resynced to the recovery site, as without a restart. If no local evidence confirms
them, the disk may be an old one, so the repair stays, and reads of those regions fail until it has run.

Refusing the reads in every case was rejected: marks are coarse, so a plain restart would make much of a fenced volume unreadable.

## Test

`test_omitted_volumes.py::test_excluded_synchronous_volume_keeps_what_was_read_from_it`.
