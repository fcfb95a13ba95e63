# Needless gaps with a spill file and with a new bandwidth limit

Found by an independent model tester (`spill_overflows_before_full.py`, `bandwidth_limit_charges_earlier_batch.py`).

## Symptom

The buffer overflowed with the spill file 10% full. A new limit stalled an idle group for up to 30 s.

## Cause

Each spilled write kept its extent in the buffer. The limiter charged the last batch at the current limit, even if it was sent without one.

## Fix

A spilled batch's extents move to a compressed bitmap per volume. A batch without a limit costs nothing later.

## Test

`shipping_test.cpp`, `SpilledWritesTakeNoBufferSpaceEach`, and `bandwidth_limiter_test.cpp`.

## Cost

If the epoch ends while batches are spilled, the resync also sends the spilled blocks that were committed meanwhile. The bitmap takes up to 7 MiB per
volume.
