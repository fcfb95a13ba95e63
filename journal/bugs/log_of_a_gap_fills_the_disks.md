# The log of a gap keeps the disks full, so its resync never ends

Found by a full-size run that overflowed the spills, with uniform writes.

## Symptom

The resync was down to 1 GB of 37 when every recovery disk became full. Replication stopped for good, also without a load.
Each disk of 25.6 GB had a replica of 11.6 GB, a pin of 9.8 GB, and 3.3 GB of log that offered no point.

## Cause

Once trimming passes the last point before a gap, its pin grows to the size of the rewritten data. The log stayed at `journal_size`, although no point of the group can ever be in it.

## Fix

While a disk lacks its reserve and the latest point is below the trim point, the size limit is an eighth of `journal_size`. That applies only up to the highest GSN of a stream that is in the gap.
So the log that a silent or trailing host may still complete stays.

## Test

The simulation's `full_disks_in_gap`. With the full limit, 4 of 4 seeds never ended their gap.

## Cost

The other hosts' points in that log, for `--exclude-host`, are thinned earlier. A disk without room for the replica and the pin still stops the resync.
