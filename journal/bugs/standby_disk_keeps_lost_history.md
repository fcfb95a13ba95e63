# A standby disk kept writes that a restore of its site had lost

Found by a model tester.

**Symptom.** The recovery appliances and their etcd were restored from a backup that was older than the standby disks. After a switchover, planned or not, the hosts served blocks of the lost history.

**Cause.** The restored etcd had the same `follow_id`, and its pins were intact. So a host copied only the changes between its applied GSN and the target, and the journal had none of the lost ones.

**Fix.** Under one `follow_id`, targets only rise, and only after every volume has applied the last one. So a host compares the whole volume if its applied GSN is above the target, or differs from the stream's first target.

At first a handover GSN counted as an applied target. Another model tester then got the same result from a backup of the catch-up after a disaster, during which the stream has only that GSN.

A new `follow_id` in `site recover` was rejected: it misses a restore without that command, and costs a comparison after every loss of etcd.

**Tests.** `test_standby_disk_keeps_no_write_that_a_restore_of_its_site_has_lost`, `ImageThatTheJournalHasLostIsNoBase` and `TargetAfterAHandoverIsTheFirst`.
