# A copy that failed to open answered a poll before its repair

**How it showed.** After a power loss, one copy had a damaged batch header and did not open. The other had damage in its last batch, which looked like
a torn write. The second started a view without that batch, although the first disk had it.

**Cause.** A copy with an open error tried a repair only while no view could start.

**Fix.** It attempts one repair before it answers a poll.

**Test.** `HeaderRepairTest.CopiesThatRestartBeforeTheRepairRepairEachOther` with the writes 1 and 6.
