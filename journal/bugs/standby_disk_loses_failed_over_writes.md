# A restore overwrote standby disks that had the only copy of failed-over writes

Found by a model tester.

**Symptom.** The recovery appliances and their etcd were restored from a backup that preceded a failover. Within seconds, the standby disks equalled the backup. The failed-over writes that they had applied then existed nowhere.

**Cause.** The restored journal ordered its old target, and the hosts followed it backwards.

**Fix.** A host refuses a target of an earlier generation than its volume's applied or unfinished GSN, until `standby add --overwrite` names its disk.
A repeated failover reuses the lost generation, so the host stores the maximum GSN as its unfinished target, and the refusal outlasts restarts and later targets. An earlier release reads that as an interrupted copy, and compares the disk.

**Cost.** The host cannot tell whether a failback has returned those writes, so a restore that loses a failover and its failback can need `--overwrite` too.

**Rejected, by reading.**

- `CONTENT_UNSAVED` permits a takeover on the disk, although the hosts can be at different GSNs or in mid-copy.
- `newer_standby_hosts` is too late: the restored coordinator sends its order in the exchange that fetches the hosts' reports.
- Refusing every lower target would need a command after every restore, even if production still has every write.

**Open.** If the backup was taken while the group was failed over, the lost writes are in the target's generation. A GSN does not show which site wrote it, so the order would have to say so. That was not attempted, for lack of time.
By reading, the disk is also overwritten if the host has discarded its applied GSN (the state Unknown, or a foreign write), or if its first order after the restore is from a repeated failover.

**Tests.** `test_standby_disk_keeps_the_writes_of_a_lost_failover_until_overwrite`, and `test_standby_disk_keeps_the_writes_since_a_backup_of_a_failed_over_group`, which is expected to fail.
