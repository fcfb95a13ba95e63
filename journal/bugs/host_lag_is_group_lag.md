# Every host showed the slowest host's lag

Found by a tester, on the programs.

## Symptom

During one host's backlog, `hosts[].lag_seconds` was about equal for all hosts.

## Cause

A host measured against the group's latest point. The status subtracted each host's lead, which the recovery site reported only while that point stood still. During a catch-up, it advances.

## Fix

The host also measures against the last watermark that all of its streams have committed.

## Test

`test_host_without_a_backlog_has_its_own_lag`.

## Cost

An optional field in the host's report. A host of 0.6.0 shows the group's lag.
