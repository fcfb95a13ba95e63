# An unreadable sector of a primary stalled a new copy until the next scrub

Found by an independent model tester (`test_unreadable_primary_blocks_rebuild.py`).

**Symptom.** With two copies in sync and one sector of the primary's log failing, a drain or a third copy stayed at 0 B, without a disk event.

**Cause.** A regression of `corrupt_batch_header_blocks_second_copy.md`. An I/O error in a transfer no longer closed any primary, but only a sole member masks the sector.

**Fix.** It closes the copy unless that is the only member, so the backup takes over. Both cases record `copy_disk_error`.

**Test.** `UnreadableSectorOfThePrimaryDoesNotDelayAThirdCopy`. There is no cost.
