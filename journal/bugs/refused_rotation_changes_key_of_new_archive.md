# A refused rotation changed the key of the next archive

**How it showed.** A model tester made one key file read-only. `archive rotate-key` was refused, and the operator's key did not open the next new archive.

**Cause.** The other appliances kept the new key as their last line, which a new archive uses.

**Fix.** The key counts as the oldest until the archive has committed it. See [the design](../archive-keys.md), which has the cost.

**Test.** `test_only_a_committed_rotation_changes_the_key_of_new_archives`.
