# The health stayed `ok` for 8 s without the recovery site's etcd

Found by an independent model tester, as a contradiction between the promise of a true status and the 8 s of its evidence.

**Cause.** The status read from etcd, but fell back silently to the other appliances' confirmation, and then judged by the last heartbeat.

**Fix.** A recovery status that etcd has not confirmed has a warning. The group becomes critical when the heartbeat expires, as before.

**Test.** `test_group_is_never_ok_after_the_loss_of_the_recovery_etcd`.

**Cost.** A status during an election in etcd can be `warning`.

A disk that failed or disappeared, and an etcd over its quota, still showed only with the next periodic probe. [Test writes for a status](../status-evidence.md) fixed that.
