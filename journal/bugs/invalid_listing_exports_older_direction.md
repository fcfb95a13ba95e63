# One invalid listing exported the data from before a switchover

**How it showed.** A model tester truncated one listing with status 200. `archive export --at latest` wrote the older direction's data, and exited with 0.

**Cause.** The parse error was permanent, and a group with a permanent error was omitted with a warning.

**Fix.** Such a listing is repeated, and an unreadable directory refuses the groups that it may continue. See [the design](../archive-object-absence.md), which has the cost.

**Tests.** `test_unreadable_direction_never_exports_the_older_one` and `S3ResponsesTest.IncompleteListingsAreRepeated`.
