# A stopped host that a failover had excluded stopped all points after the failback

Found by an independent model tester (`stopped_excluded_host_blocks_points.py`).

## Symptom

The group offered no point, and its only reason was an unknown lag.

## Cause

The source site covered for a stopped host only in the generation in which it had stopped, and only silent hosts got a
reason.

## Fix

It also covers in a later generation, if each of the host's streams has only the fences of failovers after the clean stop. If
a failover has appended records to one, the disk differs from the stream, and a reason names the host and `--exclude-host`.

## Test

`test_stopped_excluded_host.py`.

## Cost

None.
