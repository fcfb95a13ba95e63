# `failover --exclude-host` let `volume remove` pass a lock

Found by an independent model tester. Only unreleased builds had it.

**Symptom.** In a locked group with standby hosts, a failover that excluded a healthy host made its volume removable. After the failback, nothing replicated it.

**Cause.** The lock permitted every removal from a failed-over group, because only a volume with a problem could be removed then. A later fix also admitted excluded volumes.

**Fix.** The lock makes the same check before and after a failover. A failed-over group also counts a silent source site as a silent host, or a lock would block the switchover after a disaster.
The check is in the command, not in the step that ends a failed-over removal: that step can run under a new coordinator, which has no report yet.

**Test.** `test_lock_guards_an_excluded_volume_until_its_site_is_lost`.

**Cost.** After a disaster, the removal from a locked group waits for `lag_limit`, and for at least 10 s.
