# `point writes` omitted the changes of a failover

Found by a model tester, on the programs.

**Symptom.** Two images on either side of `failover --at` differed in blocks that the listing lacked, without a warning.

**Cause.** The revert record has the GSN of the new range's first point. The check for changes in the gap ended just before it, and no page lists a revert.

**Fix.** The check includes the first point, unless the page begins with a write at that point.

**Tests.** `test_write_listing_accounts_for_a_failover`.

**Cost.** None.
