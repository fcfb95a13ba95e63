# The health stayed `ok` for 8 s without the recovery site's etcd

Found by an independent model tester, as a contradiction between the promise of a true status and the 8 s of its evidence.

**Cause.** The status read from etcd, but fell back silently to the other appliances' confirmation, and then judged by the last heartbeat.

**Fix.** A recovery status that etcd has not confirmed has a warning. The group becomes critical when the heartbeat expires, as before.

**Test.** `test_group_is_never_ok_after_the_loss_of_the_recovery_etcd`.

**Cost.** A status during an election in etcd can be `warning`.

**Open.** A disk that hangs or disappears, and an etcd over its quota, still show only with the next probe
(`test_group_is_never_ok_after_the_loss_of_its_only_copy`, expected to fail). No probe can cover a fault after its own end, and a hung disk differs from a slow one
only by a timeout. A sync of every disk and an etcd commit in each status would shorten the delay, but put every viewer's and scraper's request on the disks
that replication waits for. It was not built.
