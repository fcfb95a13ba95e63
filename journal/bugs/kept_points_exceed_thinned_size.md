# Kept points exceeded `thinned_size` for good

Found by an independent model tester.

## Symptom

With large volumes, kept points use up to about a seventh of the data more than `thinned_size` before any is dropped. They still
yield to a disk that is short of space, and no data is lost.

## Cause

Storage that a newer layer supersedes in an older one is measured only by a full merge.

## Fix

While kept points exist and the unmeasured bytes exceed a quarter of the stream's share of an explicit `thinned_size`, the copy requests a full merge.
Those merges rewrite the index at no more than 1 MiB/s on average, and the default `thinned_size` causes none.

## Rejected

Counting the newer layers' whole size as superseded is a bound, but it would drop points of a workload that only appends, and so
overwrites nothing. It was not built.

A full merge whenever the unmeasured bytes exceed a share of `thinned_size` would bound the excess. But it rewrites the index, which is 5% of the data with
8 KiB writes: with 1 TB and a `thinned_size` of 1 GB, that is 50 GB for each 250 MB of writes, and replication would stall to save space that the disk has.
The fix is this option with a bound on its rate.

An estimate from sampled lookups needs no merge. But the superseded versions stay on the disk until a full merge, so it would drop points without freeing anything sooner. It was not built.

## Test

`test_kept_point_that_needs_more_than_thinned_size_is_dropped`.

## Cost

The excess lasts until the next such merge: by calculation, about a second per 20 MiB of a stream's data with 8 KiB writes.
