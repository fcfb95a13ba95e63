# A failed-over group that was given up returned to the next empty etcd

Found by reading.

**Symptom.** The recovery etcd is lost while a group is failed over, and the operator creates the group anew. After a second loss of etcd, the appliances
restored the first group. It occupied the name, so the second could neither return nor be created again.

**Cause.** Only a tombstone removes a group from the file `specifications`, and any failed-over group in it could return.

**Fix.** Of the stored groups with one name, only the one that etcd had last returns. The order in the file records which that is. The earlier entry is not
deleted, because an old snapshot of etcd would then erase a later group's only specification.

**Test.** `test_failed_over_group_that_was_replaced_does_not_return_to_an_empty_etcd`. There is no cost.
