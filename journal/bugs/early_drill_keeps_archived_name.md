# A drill that starts before production keeps the group's name in the archive

Found by a model tester.

**Symptom.** A drill of a stopped deployment started 6 s before production. After the drill, `archive export --at latest` gave the drill's data indefinitely, while production's health was `ok`.

**Cause.** The drill's journal continued the archive, so production forked. Readers ignored that fork permanently, because its parent had later definitions. No site checked what the name selects.

**Fix.** Readers [refuse the name](../archive-forks.md#when-the-objects-cannot-decide) once an ignored directory is written last. A site has a reason while the name selects another directory, or its fork has no point.

**Tests.** `test_name_is_refused_after_a_drill_that_started_before_production`, `ArchiveForksTest`, and a check in the scenario `restored_deployment`.

**Cost.** If production is lost during a drill that continues, the import needs an id. A group with several directories reads their newest definitions every 4 s, and other groups read their own once a minute.
