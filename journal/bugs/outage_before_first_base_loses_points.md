# A store outage before the first base lost points

**Found by** a model tester.

**Symptom.** The store went down just after the first log object. Five of the six bookmarks from the outage never exported, although the disks had room.

**Cause.** The copies kept the log only until its upload. On the store's return the log went first, trimming passed the base's image, and the base then read later images.

**Fix.** The position that releases the log stays while a base is missing, also that of an interval before a rollback. Those earlier bases now start at the journal's floor instead of the trim point.
A pin was rejected: it needs the coordinator, and the copies already drop this hold when their disks get low.

**Cost.** The log can exceed `journal_size` for as long as a base takes.

**Test.** `test_store_outage_before_the_first_base_leaves_no_gap`. It depends on a race, so it can pass without the fix.
