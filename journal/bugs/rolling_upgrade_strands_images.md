# An upgrade of one appliance at a time made written images unreadable

**Symptom.** While one appliance still ran 0.5.0, another converted its images. Afterwards their reads timed out in a healthy group,
and the next restart refused etcd. No data was lost, and no release had the bug.

**Cause.** The key sweeper of 0.5.0 deletes the copy sets and checkpoints of streams that it does not know, every 3 s, but not the keys
in `children/`. A child with that key was not registered again, its problem was not reported, and the catalogs had a copy set that etcd
lacked. The upgrade check restarted its nodes faster than the sweeper runs.

**Fix.** Any running copy restores a swept copy set. Its members are all holders of the parent, which must compare their logs, and its view
exceeds every earlier one. The key's value records that the child was created, so that a primary without its data cannot create it again.
Catalogs accept both states, and the group reports a swept child. The upgrade check now waits 12 s in the mixed state.

**Tests.** `SweptChildTest` in `recovery_test`, and `upgrade_one_node_at_a_time` in `scripts/check-faults upgrade`.
