# `volume accept --keep production` did not hold what it replaced

Found by an independent model tester (`accept_production_does_not_hold_replaced_content.py`).

## Symptom

While another refused volume stopped the group's points, `undo_bookmark` lacked 1 MiB that the recovery copy had.

## Cause

The result named the oldest hold. A tail was saved only if it was acknowledged after its commit.

## Fix

The result names the newest hold, and an acceptance or removal saves every tail up to the stream's last consistent image.

## Test

`test_abandoned_content.py`: the two tests of an acceptance.

## Cost

An acceptance in an asynchronous group can now leave a salvage image.
