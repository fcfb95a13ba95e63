# A loaded host that lost power in a link cut had no point until the link returned

**Found by** a model tester, at 6 MB/s with the default buffer.

**Symptom.** The log had `comparison_skipped`, but the resync into the spill never began.

**Cause.** Once batches had spilled, new writes became dirty blocks, and the resync's tasks waited for room. The end of the comparison gave them the spill, but notified only tasks that waited for dirty blocks.

**Fix.** It notifies them too.

**Test.** `PowerLossDuringALinkCutHasPointsAlthoughWritesHaveSpilled`.
