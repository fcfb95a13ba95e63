# A restore of both sites replicated the disk of a replaced host

Found by a model tester.

**Symptom.** Both sites were restored from before a `failback --host`. The replaced host started, and the points had its volume from before the failover beside the other hosts' current ones, with the health `ok`.

**Cause.** The coordinator adopted the other hosts' generation. It could not tell a host that had been replaced from one that the failover had excluded, whose disks are current.

**Fix.** The specification has the generation of the last replacement, and every host stores and reports it. A coordinator that has lost it refuses each disk from before that generation.

| Rejected | Why |
|---|---|
| Refuse every disk that has missed an adopted generation | It stops each host that a lost failover has excluded. |
| Store the new hosts' names, and move the streams again | Each volume's state file would have an entry per replaced stream. |

**Limits.** The replaced host serves its old disk until another host of that failback has reported, so also if the group has no other. A host that the same failover has excluded, and that has been down since, is refused too.

**Test.** `test_host_that_was_replaced_since_the_backup_of_both_sites_is_refused`.
