# A read of an unrepairable image took 60 s to fail

Found by an independent model tester (`test_unrepairable_image_hangs.py`).

**Symptom.** An image's data file is missing on every copy. `group status` said so, but each read of an affected block waited for its timeout.

**Cause.** A primary with a backup reported every corrupt read as retryable.

**Fix.** The error is final once the repair has found no source for the image, and no current backup may still answer.

**Test.** `ReadFailsWithoutRetriesIfEveryCopyLacksTheDataFile`. There is no cost.

**Later.** Since 0.6.0, [child streams](../child-streams.md) replace overlays, and the test is `ImageIsRevokedIfEveryCopyLacksTheDataFile`.
