# A failover that omitted a volume froze the archive's status and its expiry

Found by a model tester.

## Symptom

After `failover --exclude-host`, `archive.latest_point` stayed at the point before the failover, and nothing expired.

## Cause

The archived point was the lowest coverage of all streams, and an excluded stream's does not advance.

## Fix

A stream whose coverage is completely archived does not limit the archived point.

## Test

`test_archive_obligations.py::test_archive_advances_after_a_failover_that_excludes_a_host`

## Cost

When the stream returns, `latest_point` goes back until its next upload.
