# A crash at an appliance's first start looks like an accepted old etcd

Found by reading.

**Symptom.** After the restart, the streams started no view until every registered appliance answered.

**Cause.** `specifications` without `etcd-progress` means that the operator has deleted the latter. Two independent tasks created the files, in either order.

**Fix.** `specifications` is created only after `etcd-progress` has been saved.

**Test.** `DataRetentionTest.CrashBeforeTheFirstProgressFileIsNoAcceptanceOfAnOldEtcd`.

**Cost.** The first save of `specifications` waits for one other file.

**Later.** Since 0.6.0, [`site recover`](../site-recovery.md) replaces the acceptance of an old etcd, and that test is deleted. The nearest is `SiteRecoveryTest.RestartWithoutCatalogsNeedsNoCommand`.
