# A restored site overwrites the archived definition with its backup's

Found by a model tester.

**Symptom.** A recovery site was restored from a backup that preceded a `volume grow`. Afterwards, `archive import` at another site offered no point after the growth.
The same site also expired the archive by the backup's shorter `retention`.

**Cause.** The coordinator wrote its specification into the definition, and raised the floor by it, whatever its journal had.

**Fix.** It writes nothing until every stream continues its log, and otherwise [forks](../archive-forks.md) at its first new point.

**Test.** `test_restored_site_without_a_new_point_writes_nothing`.

**Cost.** Until then, the group's health is `warning`, and a lock is not extended.
