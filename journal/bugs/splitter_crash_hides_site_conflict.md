# A splitter's crash right after a late write hides the site conflict (open)

Found by a tester (a model). The fix for [a restart of either site](site_restart_hides_site_conflict.md) had listed it only as a cost.

**Symptom.** After a switchover during a link cut, the old host acknowledged a write, and its splitter was killed at once. When the link returned, there was no conflict, and the old disk was overwritten.
With the kill 6 s later, there was one. By reading, the write is in the salvage image; the tester did not open it.

**Cause.** Only the checkpoints update `last_write_time_us`, up to 5 s after the acknowledgement.

**No fix has been tried.** One option is to store the time before the first write after an idle period, which delays that write by a sync.
Another is to take the time of an unclean stop as an upper bound, which causes needless conflicts.

**Test.** `test_crash_of_the_old_host_does_not_hide_its_first_write_after_the_switchover`, an expected failure.
