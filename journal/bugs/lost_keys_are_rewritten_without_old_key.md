# Lost key objects were stored again without the old key

**How it showed.** A model tester deleted `keys/` of a rotated archive while the appliances were down. Archiving stopped, and after `group update --archive` no point exported.

**Cause.** Only a running coordinator restored the list. The command created a list with the newest key alone, and readers replaced the key file's keys with that list.

**Fix.** Both rebuild the list from the keys that the archive's commits use, which also completes a list that 0.6.0 has shortened. Readers keep the file's keys.
See [the design](../archive-keys.md), which has the cost.

**Tests.** `test_key_objects_that_are_lost_during_an_outage_are_stored_again` and `LostKeysTest`.
