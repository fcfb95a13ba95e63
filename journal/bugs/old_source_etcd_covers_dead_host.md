# A restored source etcd covered for a host that had run since

Found by independent model testers: `old_source_etcd_covers_dead_host` and `restored_source_etcd_covers_crashed_host`.

**How it showed.** The backup was taken while a host was cleanly stopped. The host ran again, and died with unreplicated writes. After the
restore the coordinator wrote watermarks for it, so points had another host's later write without them, with health `ok`.

**Cause.** `is_detached` was trusted for as long as etcd had it.

**Fix.** Three witnesses can show that etcd went back. Each ends every detachment at once, through `detachment_generation`, and the hosts are
then silent until they attach.
- The recovery site: every epoch is committed in etcd before it is opened, so a stream with a later epoch proves a lost commit. The proxy
  checks that before it takes an epoch. The suggested check of `state_epoch` misses a host that has only opened its epoch.
- The other hosts: each attachment of a detached host raises `restart_count`, which all hosts store. This covers a host that attached during a
  link cut.
- The source appliances: each stores `restart_count` in its data directory. Reading found that the other hosts can all be stopped meanwhile, and
  write only after the restore. They store it per host: with the group's sum, another host's attachment hid the lost one from an appliance that
  started after it (`late_witness_misses_lost_attachment`).

**What remains.** If the appliances that saw the attachment lose their data directories too, lose power before they have stored it, or stay down, only the dead
host has a record. Every other node is then in the same state as if the host had stayed stopped. Only making an asynchronous start wait for the link would
close that.

**Test.** `test_source_etcd_loss.py`, with each witness alone. The case without any needs [`site recover`](restored_etcd_decides_without_witnesses.md).

**Cost.** One store of each state file in the group, and of one file per source appliance, when a stopped host starts, and one more round trip before a stopped host is covered.
