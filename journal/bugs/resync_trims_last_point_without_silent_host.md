# A resync trimmed the last point without a silent host

Found by an independent model tester (`resync_trims_last_point_without_silent_host.py`).

## Symptom

With one host dead and the others resyncing, `failover --exclude-host` served an older point than it had offered, without a
warning.

## Cause

Only the newest point of all hosts was pinned. The newest one without the dead host was a kept point, which the size limit
dropped.

## Fix

Trimming also pins the newest point without the hosts whose coverage has ended first, for each number of them, until a newer one
is offered without the same hosts.

## Test

`TrimPointTest.PinsTheLastPointWithoutASilentHostDuringAResyncOfTheOthers`.

## Cost

Up to one pin per host, while trimming has passed the latest point.
