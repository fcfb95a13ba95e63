# A backup that is cut off from etcd never trims

Found by an independent model tester (`backup_without_etcd_never_trims`); 0.4.0 has it too.

**How it showed.** With no spare appliance, the backup's journal reached 158 MB at a `journal_size` of 8 MiB.

**Cause.** It stays in sync, but took the trim point and the pins from its stale mirror. After a change of the view it did not even index its log.

**Fix.** The primary sends such a backup the stream's trim cut and pins with their etcd revision, after each change. The backup uses them until its
mirror has that revision. Removing it from the set instead would give up the second copy.

**Test.** `test_backup_without_etcd_stays_within_the_journal_size`. **Cost.** None while the backup reaches etcd.
