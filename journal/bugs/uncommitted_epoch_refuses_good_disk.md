# An epoch without a commit got a good disk refused

## Symptom

In seed 45025708 of `random`, the first epoch of an excluded host after the failback was superseded. The next one refused its volume as old.

## Cause

The state's generation advances when an epoch is adopted. The stream's last write was still the failover's, but now counted as the host's own, and
its write log lacked it.

## Fix

The summary's `state_epoch`, which only a committed batch advances, says who wrote last.

## Test

`ExcludedVolumeIsNotRefusedAfterAnEpochThatCommittedNothing`.
