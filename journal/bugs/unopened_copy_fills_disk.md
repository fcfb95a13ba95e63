# The rebuild of an unopened copy could fill its disk

Found by an independent model tester, in 3 of 3 runs, each of which healed within about 4 s. It was a regression of
[keeping an unopened copy](damaged_header_in_each_copy_loses_history.md), whose bug was worse.

**Cause.** `measure_journal_bytes` omitted the overlays, so the old copy was kept although the rebuild did not fit beside it.

**Fix.** The writes to images are now [child streams](../child-streams.md), so the rebuild of a parent neither keeps nor resends them.

**Test.** `ChildDamageTest.RebuildOfTheParentLeavesItsChildrenAlone` in `recovery_test`.
