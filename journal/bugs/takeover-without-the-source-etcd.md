# A takeover is refused after the loss of the source etcd

**Open.** `check-faults --duration 10m --mode sync --seed 3 switchovers` does not heal: `group takeover` fails with "the group is still being created".

**Cause.** The hosts' site lost its etcd while the other site was down. Only the other site restores a group's source records.

**A failed attempt.** `3f722164` saved each group's specification and ordering record on the source appliances' disks, and `site recover` restored them.
The simulation then became nondeterministic, apparently because the catalog compared serialized messages that contain maps. `overloaded_site` 9,
`overloaded_cpus` 8 and 10, and `many_hosts` 1 also failed, and are not diagnosed. The change is reverted.

**Rejected.** The hosts could supply the specification, but they keep it only in memory. An automatic restore would use old records after every loss of etcd, even when current ones are about to arrive.

**Test.** `test_takeover_after_the_loss_of_the_other_site_and_of_the_local_etcd` is expected to fail. It has no standby hosts, so the bug does not need them.
