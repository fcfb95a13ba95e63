# A takeover drops failed-over writes without a site conflict

**Found by** a model tester.

**Symptom.** After `failover --at`, writes, and another failover or a cancelled switchover, a takeover was accepted by itself. Nothing held the failed-over writes.

**Cause.** The conflict and its hold looked for writes in the served generation only. A repeated failover starts another one, whose revert record replaces each summary's last write.

**Fix.** The transaction that resolves a repeated failover's cut stores `has_failed_over_writes`. It is cleared only by the first failover after the hosts have served again; see
[unsaved content](../unsaved-content.md).

**Cost.** Writes that `failover --at` has undone still cause a conflict, which takes one more command.

**Test.** `test_writes_before_a_repeated_failover_cause_a_site_conflict`, and the scenario `takeover_vote`.
