# A restore of etcd discards the copy of an appliance that was added after the snapshot

Found by an independent model tester.

**Symptom.** Only the added appliance had the last writes of a failed-over group. It started a second after the others, and the stream continued without those writes.

**Cause.** `check_view_is_latest` polls only the appliances that the restored etcd lists.

**Fix.** [`site recover`](restored_etcd_decides_without_witnesses.md) waits for the added appliance too.

**Test.** `test_etcd_restore_keeps_the_copy_of_an_appliance_that_was_added_later`.
