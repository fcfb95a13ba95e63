# The rebuild of an unopened copy filled its disk

Found by an independent model tester, in 3 of 3 runs, each of which healed within about 4 s. It was a regression of
[keeping an unopened copy](damaged_header_in_each_copy_loses_history.md).

**Cause.** The old copy's size omitted its overlays, so it was kept although the rebuild did not fit beside it.

**Fix.** `measure_copy_bytes` adds the allocated bytes of `overlays/`.

**Test.** `RebuildErasesAnUnopenedCopyWhoseOverlaysDoNotFitTwice`.

**Cost.** A copy that is erased for lack of space cannot repair its source.
