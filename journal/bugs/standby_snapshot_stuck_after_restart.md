# A standby's snapshot was not refilled after a second restart

## Symptom

A standby host returned to a snapshot, and restarted again before it had begun to refill the volume. It then asked for `standby add --overwrite`.

## Cause

The first start stored the refusal of the old state file. The second skipped the examination of a refused volume, and so did not know that the disk was still the standby's own.

## Fix

A standby copy is examined despite a stored refusal.

## Test

The simulation's `standby_disks`, in which 2 of 230 seeds failed.
