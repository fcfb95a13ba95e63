# A repeated transaction made a restored etcd look current

Found by the simulation's fault `old_etcd` (`random` seed 32221 on `ca67d38`).

**Symptom.** Both recovery appliances used an etcd snapshot that nobody had accepted. When the current data returned, they refused that for good.

**Cause.** A change of the specification had committed, but its reply was lost. The coordinator sent it again just after the restore, where its conditions
held. The snapshot then had the revision that the appliances check.

**Fix.** The mirror sends no transaction with a condition that it has already passed, and reports a conflict instead. With that change from the restore on, the seed
refuses the snapshot, and passes.

**Test.** `RepeatedTransactionDoesNotReachARestoredCluster`. There is no cost.
