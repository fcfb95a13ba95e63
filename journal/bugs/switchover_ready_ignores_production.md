# `switchover_ready` ignored the production site

Found by a model tester.

**Symptom.** With a stopped or silent production host, a missing volume, or no quorum in that site's etcd, the status said that a switchover was ready. So `plan run` stopped the applications, and the switchover was then cancelled, or waited for etcd.

**Cause.** The status and the command each checked only the standby hosts.

**Fix.** Both use one list of problems. For a planned switchover it includes the production site's report, its etcd, its hosts' presence and their refused streams.

**Test.** `test_switchover_is_not_ready_while_the_production_site_cannot_drain`.
