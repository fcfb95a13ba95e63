# No command serves a group whose disks are intact

**Found by** a model tester.

**Symptom.** `group takeover` was refused for good in two cases: a dead host had only a joining volume; or the failed-over site had been reinstalled, and had the group without any data.

**Cause.** The takeover needed every host of the specification, and took any reachable site for one that can fail back.

**Fix.** Joining volumes have no vote, since no point has them. A site that has fenced the hosts, and has no point although all its copies answer, does not prevent a takeover. That command
is no choice between the sites: if the site has writes after all, it reports a conflict.

**Cost.** None.

**Test.** `test_dead_host_with_only_a_joining_volume_does_not_prevent_a_takeover`, `test_takeover_after_the_failed_over_site_is_reinstalled`.
