# A lock stopped the archive in a bucket with a default governance retention

**How it showed.** A model tester locked a group whose newer objects had that retention. The lock was recorded, and no later point was archived.

**Cause.** The command tested only the key objects, whose retention had ended. The others refused compliance mode, and that failure ended the loop that writes definitions.

**Fix.** The command is refused for such a bucket, and a failed extension is reported without stopping the definitions.
Bypassing the retention was rejected: it needs another permission, and would shorten a longer retention or make it irreversible.

**Cost.** A lock in such a bucket can be extended only after the default has changed.

**Tests.** `test_governance_retention_refuses_a_lock` and `test_definition_that_refuses_its_lock_stops_no_archiving`.
