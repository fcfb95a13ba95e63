# A restore of etcd discards the copy of an appliance that was added after the snapshot

Found by an independent model tester. **Open.**

**Symptom.** Only the added appliance had the last writes of a failed-over group. It started a second after the others, and the stream continued without those writes.

**Cause.** `check_view_is_latest` polls only the appliances that the restored etcd lists.

**Workaround.** Start the added appliances first, as docs/faults.md now says.

**Fix.** None was attempted. The appliances could store each other's names and wait for those too. That cannot cover an appliance that was added while all others were stopped.

**Test.** `test_etcd_restore_keeps_the_copy_of_an_appliance_that_was_added_later` runs the workaround, and is expected to fail with the other order.
