# The synchronous repair overwrote a reported mismatch

Found by an independent model tester.

## Symptom

After `verify` had reported a foreign write, a power loss removed it from production, with no salvage image and with health `ok`.

## Cause

Without the write log, the repair copies whole marked regions from the recovery site. It ignored `has_foreign_writer`.

## Fix

With `has_mismatch` and unconfirmed marks, a difference in those regions refuses the volume, as one in an unmarked region does.
Skipping the repair was rejected: the resync would replicate a damaged block or an old disk. The mismatched extents are not stored,
so an unacknowledged write also causes the refusal while the flag is set.

The first fix refused on `has_foreign_writer`, which a changed modification time or a loop device also sets. A disk that was removed and returned
was then refused although nothing had written it (`random` 49001902, `archive` 49001593). Only a verification sets `has_mismatch`, so the repair
still overwrites a foreign write in a marked region if the power fails before any verification has found it. An unacknowledged client write leaves the same bytes and marks, and
must be undone. So only a refusal after nearly every power loss under load could keep the foreign write.

## Test

`test_mismatch_restart.py` and `SuspectedForeignWriterWithoutAMismatchDoesNotPreventTheRepair`.
