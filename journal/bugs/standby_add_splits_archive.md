# Adding standby hosts again splits the archive

**Open.**

**Symptom.** After `switchover`, `standby remove` and `standby add`, `archive export --group NAME` fails with "the archive has 2 groups named".
With production at the source site, the same commands leave one history.

**Cause.** The archive joins directions by their pairing's identifier, and `standby add` takes that from the active direction's group identifier. The first pairing had the forward direction's.

**Proposed fix.** Keep the identifier after `standby remove`, and reuse it.

**Test.** `test_archive_has_one_history_after_standby_hosts_are_added_again` is expected to fail.
