# Adding standby hosts again split the archive

**Found by** a model.

**Symptom.** After `switchover`, `standby remove` and `standby add`, `archive export --group NAME` failed with "the archive has 2 groups named".

**Cause.** The archive joins directions by their pairing's identifier, and `standby add` takes that from the active direction's group identifier. The first pairing had the forward direction's.

**Fix.** `standby remove` keeps the identifier in `first_pairing_id`, a new standby group copies it, and definitions record it.
Reusing it as the pairing's own identifier was rejected: `standby add` would then accept a group that a lost site has kept from the earlier pairing.

**Test.** `test_archive_has_one_history_after_standby_hosts_are_added_again`.
