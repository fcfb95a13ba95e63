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

## A second cause

On a machine with 32 cores and a load average of 50 to 80, 0.5.0 failed the script in 3 of 3 runs, two of them on a tmpfs, always about
2 s after the reads began. A profile of the event loop had 42% in page faults: every waiting read had already allocated its request
and the frames of about ten coroutines. After the first view change, each of them was repeated every 20 ms.

An export now starts at most 64 reads per stream and image. The others wait before their request is built. The limit is not per
appliance, because the reads of a stream without a primary would then stop all others. The script passed in 2 of 2 runs on a tmpfs, at a load
average of 80. The test is `FitnessTest.DeepQueueOfImageReadsStartsFewRequestsAndDelaysNoOtherImage`.
