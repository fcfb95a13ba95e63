# An exclusion bookmark refused a longer hold

Found by an independent model tester (`exclusion_bookmark_refuses_hold.py`).

## Symptom

`bookmark hold ... 30d` answered that the bookmark had no time limit. After the failback it had 24 h.

## Cause

The command refused an indefinite hold, and the start of its expiry overwrote the end.

## Fix

The command stores the requested end, and no later change lowers a hold's end.

## Test

`test_longer_hold_of_an_exclusion_bookmark_outlasts_the_exclusion`.

## Cost

None.
