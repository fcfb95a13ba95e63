# A removed volume that returned by a reload hung its writes

Found by an independent model tester (`removed_volume_hangs_after_reload.py`).

## Symptom

Its synchronous writes waited for good, and the group became `critical`.

## Cause

Its state file created the retired stream again, and the current assignment counted as applied.

## Fix

The assignment is applied again whenever a volume is opened or closed.

## Test

`test_volume_paths.py`.

## Cost

None.
