# A restored source etcd covered for a host that had run since

Found by independent model testers: `old_source_etcd_covers_dead_host` and `restored_source_etcd_covers_crashed_host`.

**How it showed.** The backup was taken while a host was cleanly stopped. The host ran again, and died with unreplicated writes. After the
restore the coordinator wrote watermarks for it, so points had another host's later write without them, with health `ok`.

**Cause.** `is_detached` was trusted for as long as etcd had it.

**Fix.** Two witnesses can show that etcd went back. Either ends every detachment at once, through `detachment_generation`, and the hosts are
then silent until they attach.
- The recovery site: every epoch is committed in etcd before it is opened, so a stream with a later epoch proves a lost commit. The proxy
  checks that before it takes an epoch. The suggested check of `state_epoch` misses a host that has only opened its epoch.
- The other hosts: each attachment of a detached host raises `restart_count`, which all hosts store. This covers a host that attached during a
  link cut. An inconsistent point needs a second host's write, so there is such a host.

**What remains.** If the host's attachment reached neither the recovery site nor another host's state file, nothing has recorded it. Only
making an asynchronous start wait for the link would close that.

**Test.** `test_source_etcd_loss.py`, with each witness alone.

**Cost.** One store of each state file in the group when a stopped host starts, and one more round trip before a stopped host is covered.
