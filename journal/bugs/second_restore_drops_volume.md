# The merge after a second restore dropped a volume

Found by an independent model tester (`test_second_restore_drops_volume.py`).

**Symptom.** A site is restored from before a `volume add`, changed, and backed up again before the merge returns the volume. After a restore of that second backup,
the volume was unprotected, with health `ok`.

**Cause.** A regression of `late_appliance_fences_production.md`. The merge took a stream from before the common revision for one that had been removed since. But
a recovered stream keeps the revision of the branch that added it.

**Fix.** That conclusion is not drawn for a recovered stream. Giving it the revision of the merge would keep a later lost specification from removing it.

**Test.** `RecoveredStreamReturnsAfterASecondRestore`.

**Cost.** A recovered volume that was removed and trimmed since can be protected again, if a late appliance's specification is merged. That needs a stream that is down; see `late_appliance_fences_production.md`.
