# `bisect` blamed a write for a check that failed for another cause

Found by an independent model tester (`bisect_trusts_revoked_image.py`, twice, and `bisect_blames_write_for_failed_check.py`).

## Symptom

After a revoked image, a killed appliance or a point without the checked volume, `bisect` named the wrong write and exited with 0.

## Cause

It took every status from 1 to 125 as a verdict, and expected `image.close` to fail for a revoked image.

## Fix

`image.close` returns `revoked`. A revoked image or a missing volume ends the search with an error. The two boundary points are
checked again, since a wrong verdict always ends up as one of them.

A point that thinning drops during the search no longer ends it, since protected points are dropped over several rounds.

## Test

The last four tests of `test_bisect.py`.

## Cost

Two more checks per search.
