# A repeated exact bookmark reports another bookmark's point

Found by a model tester.

## Symptom

After the bookmark was deleted and its name used again, the repeated request returned 200 with the later point.

## Cause

The point was compared only if that attempt had seen the bookmark pending.

## Fix

It is compared with the reservation's.

## Test

`test_repeated_exact_bookmark_does_not_report_a_later_one_of_its_name`.

## Cost

None.
