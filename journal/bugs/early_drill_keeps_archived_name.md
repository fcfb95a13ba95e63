# A drill that starts before production keeps the group's name in the archive

Found by a model tester.

**Symptom.** A drill of a stopped deployment started 6 s before production. After the drill, `archive export --at latest` gave the drill's data indefinitely, while production's health was `ok`.

**Cause.** The drill's journal continued the archive, so production forked. Readers ignored that fork permanently, because its parent had later definitions. No site checked what the name selects.

**Fix.** Readers [refuse the name](../archive-forks.md#when-the-objects-cannot-decide) once an ignored directory is written last. A site has a reason while the name selects another directory, or its fork has no point.

**Tests.** `test_name_is_refused_beside_an_exact_clone_that_started_before_production`, `ArchiveForksTest`, and a check in the scenario `restored_deployment`.

**Cost.** If production is lost during a drill that continues, the import needs an id. A group with several directories reads their newest definitions every 4 s, and other groups read their own once a minute.

**Second fix.** While both ran, the name still exported the drill, so a disaster in that time would have restored the drill's data. The two sites have equal disks, and the objects are symmetric to those of a drill that starts second. Only the machines differ.
Each definition now lists the machine identifiers of its site's appliances. A site forks if no running appliance has one of them, so production keeps its directory, and readers ignore the fork once production writes.

| Rejected | Why |
|---|---|
| Refuse the name whenever a fork and its parent are both written | Every ordinary drill would stop production's exports. |
| Compare only the coordinator's machine | Replacing one appliance would fork every group that it coordinates. |
| Count the records of stopped appliances | A copy of etcd has production's records. |

The tests are `test_drill_that_starts_first_leaves_the_name_to_production` and `test_replaced_machine_of_one_appliance_causes_no_fork`.
The cost is a fork, with a full copy, when all machines change at once.

**Third fix.** I had taken a copy with equal machine identifiers for indistinguishable. But a copy of the files has other birth times, which no tool can set. The definition now lists that of one file per appliance, and a site with none of them forks.
That leaves a block-level clone with equal identifiers. Conditional writes already detect the two writers: each commit has `If-None-Match`, and the loser compares logs and forks, so nothing is spliced. They cannot show which one is production,
so readers now refuse the name as soon as both have written, instead of selecting the first. `NameIsAmbiguousOnceTheParentOfAnExactCloneIsWritten` covers that.

| Rejected | Why |
|---|---|
| The inode number | Some file systems assign it anew at each mount, which would fork at each reboot. |
| Count another birth time as a copy whatever the logs show | An appliance with a replaced disk would fork instead of restarting its log. |
| Fork at every start of a stopped site | It covers the exact clone, but every restart would upload a full copy and end the expiry of all earlier history. |

The cost is a fork when every data directory is copied at once, and `--group` after a drill on an exact clone until its directory is deleted.

**A regression.** A model tester left one appliance of a drill stopped. The fork listed that appliance's record from the backup, and so counted as an exact clone. A definition now adds only the directories of started appliances (`test_drill_with_a_stopped_appliance_is_no_exact_clone`).

**Open, with a proof.** Until production starts, an exact clone has every input that production would have at its restart: the same bytes, file times, machine identifiers and store. Any rule that lets a restart continue the directory lets the clone continue it.
`test_exact_clone_of_a_stopped_deployment_leaves_its_directory_unchanged` is an expected failure.
