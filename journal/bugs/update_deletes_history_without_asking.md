# `group update` deleted history without asking

Found by an independent model tester (`update_deletes_history_without_asking.py`, `thinned_size_auto_deletes_history_unasked.py`,
`retention_update_of_stalled_group_deletes_history_unasked.py`).

## Symptom

`--thinned-size auto`, or a lower `--retention` in a stalled group, deleted points and exited with 0 without `--yes`.

## Cause

The command guessed from the status. It ignored `auto`, and compared the retention with the window's length instead of the oldest
point's age.

## Fix

Without `--yes` the command sends `keep_history`. The coordinator then checks the effective limits against the history in the
transaction that would apply them, and refuses with a description, which becomes the question. While the history is unknown, any
lower limit counts as a loss.

## Test

The two `test_update_asks_*` tests in `test_kept_points.py`.

## Cost

One more request when there is a question.
