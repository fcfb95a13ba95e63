# A failover after a forced takeover gave a second writable copy

Found by a model tester.

**Symptom.** `group takeover --force` skipped the silent journal at its site. That journal started while the source appliance was down, and `failover` succeeded.

**Cause.** The journal learned of a takeover only from the source coordinator.

**Fix.** Both directions of a site use one etcd. The transaction that commits such a takeover also writes a key in the journal's direction. The journal turns it into its vote, and a failover is conditional on its absence.
Reading the other direction's ordering record instead would have needed a second mirror, and a second copy of the rule that releases the vote.

**Limit.** A journal that has failed over before it went silent serves its volumes again when it returns. Refusing that takeover would leave no command to serve the group if the journal never returns.

**Test.** The forced case of `test_failover_after_a_takeover_is_refused_without_the_source_appliance`.
