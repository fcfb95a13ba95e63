# A synchronous write that was never acknowledged causes a site conflict

Found by an independent model tester.

**How it showed.** During a link cut, a client reconnected and sent a write, which waited behind its earlier one. After a failover and a switchover, the link returned,
and the group reported `site_conflict` although no application had kept running.

**Cause.** The earlier write's commit reply arrived before the fence, so the waiting write ran on the local disk. `last_write_age_us` counted every recorded write.

**Fix.** It counts a write only when that is acknowledged, with the time of its record, so the late reply to the earlier write is no conflict either.

**Test.** `test_unacknowledged_synchronous_write_causes_no_site_conflict`. **Cost.** One comparison per write.
