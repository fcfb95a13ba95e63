# The outage tolerance was too high for compressible data

Found by a tester, on the programs.

## Symptom

Without a spill, `outage_tolerance_seconds` said 85 s, and points were lost after 18 s.

## Cause

The free buffer was divided by the rate of encoded bytes. But a batch is charged at least half of its uncompressed size.

## Fix

The free buffer counts in proportion to the measured charges.

## Test

`test_outage_tolerance_counts_uncompressed_bytes`.

## Cost

Small batches are charged in full, and grow during an outage. So the buffer's part can be understated by half.
