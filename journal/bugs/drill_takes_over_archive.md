# A drill on a copy of the deployment takes over the archive

Found by a model tester.

**Symptom.** A backup ran for 25 s beside production, with access to the store. Production's uploads then failed for good, and `archive export --at latest` gave the drill's data without a warning.

**Cause.** The copy recorded production's history as lost, and continued in its directory. Production then took the drill's log for a prefix of its own.

**Fix.** The copy [forks](../archive-forks.md) without writing to production's directory. Readers ignore a fork whose parent is still written.

**Tests.** `test_drill_beside_production_changes_none_of_its_exports`, `test_production_that_was_stopped_during_a_drill_keeps_its_archive` and `ArchiveForksTest`.

**Cost.** The drill uploads a full copy of the data, which the operator deletes afterwards.
