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

## A failed attempt at that

Trimming waited up to 500 ms for the lookups. On running programs, a backlog of 12 s and four journals then had a kept point in nearly every second, in two runs, against a hole of 5.6 s in one run before.
But a simulated backlog of 40 s from two or three hosts still had holes of over 3 s in 7 of 16 seeds, against 8, and one from a single host had none either way. So the larger cause is probably that
[trimming passes points that are not offered yet](uneven_catch_up_trims_unoffered_points.md), and the change was dropped.
