# An import distributed too few keys

**How it showed.** Model testers found that a group was never archived after `archive import --as-of` a time before a rotation, and that `standby add` was refused after any import.

**Cause.** The import sent one key, the newest as of that time, and only to its own direction.

**Fix.** It sends every supplied and stored key, and `standby add` sends the archive's keys to the other direction. See [the design](../archive-keys.md), which has the cost.

**Tests.** `test_import_as_of_a_time_before_a_rotation_is_archived_with_the_new_key` and `test_standby_hosts_are_added_after_an_import`.
