# A restore repeated a takeover that had ended

Found by a model tester.

**Symptom.** After a restore of the recovery site or of the source etcd, hosts that a failover had fenced accepted writes again, beside the failed-over volumes. Nobody had run `group takeover` again.

**Cause.** The source etcd keeps the identifier of its last takeover, and the specification had only the last resolved one. Any other counted as pending. A restored source etcd had an earlier identifier, and a restored recovery site
that had failed over kept its own specification, without the lost identifier.

**Fix.** The specification keeps the last 257 resolved identifiers, and a restored site adopts those of the lost one.

Clearing the identifier at the source site was rejected: a backup can precede that. Ordered identifiers would repeat after a restore.

**Cost.** 8 bytes per takeover in the specification. The takeovers before the last one of release 0.6.0 are unknown.

**Test.** `test_restore_does_not_repeat_a_resolved_takeover`.
