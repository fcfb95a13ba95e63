# Reads of a test image made healthy copies count as slow

Found by an independent model tester (`test_image_reads_evict_copies.py`).

## Symptom

With 600 volumes read at queue depth 256, copies were removed and primaries changed dozens of times in 20 s.

## Cause

Every read became a job at once, so appends waited behind tens of thousands of them in the workers' queue.

## Fix

An appliance runs at most 64 reads of NBD clients at a time. The others wait outside that queue.

## Test

`FitnessTest.DeepQueueOfImageReadsEntersTheJobQueueGradually` in `recovery_test`.

The script passed twice on a tmpfs, where 0.4.0 fails it. On a disk that other work saturated, it failed in 3 of 4 runs. In the
one that was traced, copies were removed as slow before the reads began.

## Cost

An appliance's disk sees at most 64 concurrent client reads.
