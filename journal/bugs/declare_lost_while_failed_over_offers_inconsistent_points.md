# A declared loss left a failed-over group inconsistent

Found by an independent model tester (`declare_lost_while_failed_over_offers_inconsistent_points.py`,
`declared_loss_keeps_restore_generation.py`).

## Symptom

One volume went back while the other kept later writes, in new points and under the same generation.

## Cause

The truncated stream opened a new range, which is right only where a host resyncs it.

## Fix

If a served stream has no other current copy, `copy declare-lost` first commits a failover, which fences every stream. That serves
the last common point in new generations, and holds the later writes.

## Test

`test_restore_generations.py`.

## Cost

Every client of the group must attach again.
