# Whoever can write to the store can stop archiving

Found by reading.

**Symptom.** An object with the next commit number and an unknown version or key stops a group's uploads. The status reports it, and the earlier points restore.

**Cause.** Without the key, such an object cannot be told from the commit of a newer release, or of a rotated key. Skipping those would let an outdated writer replace their state.

**Open, with a proof.** The store gives that writer every right that the appliances have, so it can also take every later number or fill the quota. No protocol over that store guarantees progress.
Likewise, the appliances must create authentic objects with their key, so whoever has a copy can too; only the store's clock separates those, which `--as-of` uses.
A locked group cannot move to another bucket, because the administrator against whom the lock protects could then divert its later history.

**Test.** `test_forged_definition_stops_no_archiving` is an expected failure.
