# A backlog left almost no kept points

Found by an independent model tester (`link_cut_leaves_no_kept_points.py`).

## Symptom

After a link cut of 20 s that the buffer absorbed, 3 of 20 seconds had a kept point.

## Cause

Only the newest point of each report was a candidate, and a backlog arrives in a few reports.

## Fix

When two candidates are more than an interval apart, a background task looks up the last label of each interval between them.

## Test

`test_each_second_of_a_backlog_has_a_kept_point`.

## Cost

One label lookup per stream and second of backlog. Trimming does not wait for it, so a backlog that is larger than the journal can
still be coarser.
