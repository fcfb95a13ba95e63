# A drill that starts before production keeps the group's name in the archive

Found by a model tester.

**Symptom.** A drill of a stopped deployment started 6 s before production. After the drill, `archive export --at latest` gave the drill's data indefinitely, while production's health was `ok`.

**Cause.** The drill's journal continued the archive, so production forked. Readers ignored that fork permanently, because its parent had later definitions. No site checked what the name selects.

**Fix.** Readers [refuse the name](../archive-forks.md#when-the-objects-cannot-decide) once an ignored directory is written last. A site has a reason while the name selects another directory, or its fork has no point.

**Tests.** `test_name_is_refused_after_a_drill_that_started_before_production`, `ArchiveForksTest`, and a check in the scenario `restored_deployment`.

**Cost.** If production is lost during a drill that continues, the import needs an id. A group with several directories reads their newest definitions every 4 s, and other groups read their own once a minute.

**Second fix.** While both ran, the name still exported the drill, so a disaster in that time would have restored the drill's data. The two sites have equal disks, and the objects are symmetric to those of a drill that starts second. Only the machines differ.
Each definition now lists the machine identifiers of its site's appliances. A site forks if no running appliance has one of them, so production keeps its directory, and readers ignore the fork once production writes.

| Rejected | Why |
|---|---|
| Refuse the name whenever a fork and its parent are both written | Every ordinary drill would stop production's exports. |
| Compare only the coordinator's machine | Replacing one appliance would fork every group that it coordinates. |
| Count the records of stopped appliances | A copy of etcd has production's records. |

The tests are `test_drill_on_other_machines_that_starts_first_leaves_the_name_to_production` and `test_replaced_machine_of_one_appliance_causes_no_fork`.
The cost is a fork, with a full copy, when all machines change at once. A copy with equal identifiers has no difference left, and is in the fault model.
