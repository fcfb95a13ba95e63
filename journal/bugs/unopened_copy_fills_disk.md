# Open: the rebuild of an unopened copy can fill its disk

Found by an independent model tester, in 3 of 3 runs, each of which healed within about 4 s. It is a regression of
[keeping an unopened copy](damaged_header_in_each_copy_loses_history.md), whose bug was worse.

**Cause.** `measure_journal_bytes` omits the overlays, so the old copy is kept although the rebuild does not fit beside it.

**Next step.** Add the allocated bytes of `overlays/`. The bug has no test.

`0766ccd` has a fix, with which the tester's script passed. It was reverted because it has had no independent test.
