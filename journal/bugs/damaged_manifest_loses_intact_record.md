# A damaged manifest makes an intact record count as lost (open)

Found by an independent model tester on `0c6509e`.

**Symptom.** With a corrupt record on the primary, a backup that starts with a damaged manifest is rebuilt, and `blocks_lost` follows. It was tried once.
With a damaged segment header instead, the record is repaired.

**Cause.** By reading: since `ace2015`, every corruption error of an unopened copy counts as the absence of the record. A transient EIO may do so too.

**Fix.** None is merged. Report the copy as unavailable if its state cannot be loaded.

**Test.** None.
