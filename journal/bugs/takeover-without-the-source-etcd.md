# A takeover is refused after the loss of the source etcd

**Symptom.** `check-faults --duration 10m --mode sync --seed 3 switchovers` does not heal: `group takeover` fails with "the group is still being created".

**Cause.** The hosts' site lost its etcd while the other site was down. Only the other site restores a group's source records.

**A failed attempt.** `3f722164` saved each group's specification and ordering record on the source appliances' disks, and `site recover` restored them.
The simulation then became nondeterministic, apparently because the catalog compared serialized messages that contain maps. `overloaded_site` 9,
`overloaded_cpus` 8 and 10, and `many_hosts` 1 also failed, and are not diagnosed. The change is reverted.

**Rejected.** The hosts could supply the specification, but they keep it only in memory. An automatic restore would use old records after every loss of etcd, even when current ones are about to arrive.

**Fix.** The same design, with three changes. The catalog compares revisions instead of bytes, refreshes at most every 50 ms, and writes its file only from cluster version 5.

**Cost.** Each source appliance rewrites one file with every group's records, at most once a second while they change.

**Test.** `test_takeover_after_the_loss_of_the_other_site_and_of_the_local_etcd`, with and without a restart of the appliance.
