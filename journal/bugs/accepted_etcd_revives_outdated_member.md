# An accepted etcd snapshot lets an outdated copy replace a newer one

Found by the simulation's fault `old_etcd`.

**How it showed.** The snapshot named one copy as the only member. The other had since joined and replaced it. After the restore the first one
started a view alone, and the other's newer batches were truncated.

**Cause.** Only a copy with a later view than etcd's noticed the restore. An outdated member saw a set that agreed with its disk.

**Fix.** An appliance whose `etcd-progress` was deleted records etcd's revision in the new file. Its copies start no view from a set of up to that
revision before every appliance has answered that it has no later view. The first start after an upgrade lacks `specifications` too, and does not wait.

**Test.** `SoleMemberOfAnAcceptedOldEtcdWaitsForTheCopyThatHasReplacedIt`. **Cost.** After an accepted snapshot, a lost appliance must be removed before any stream continues.

**Later.** Since 0.6.0, [`site recover`](../site-recovery.md) replaces the acceptance of an old etcd, and the test is `SiteRecoveryTest.WaitsForTheCopyThatHasReplacedTheSoleMember`.
