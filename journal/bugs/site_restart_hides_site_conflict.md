# A restart of either site hid a site conflict

Found by a model tester for the new site, and by reading for the old one.

**Symptom.** The old site's applications wrote after a switchover without that site. Then the whole new site, or the whole old site, restarted before the link returned.
No conflict was reported, and the old disks were saved in a salvage image and overwritten without a choice.

**Cause.** The check compares the age of the last write with that of the demotion. Both were monotonic, and lost with their processes.

**Fix.** Each also has a stored wall time, which applies only if the monotonic age is missing. Each is compared with a clock of its own site, so the sites' clocks need not agree.
The splitter stores its time with the state that it writes anyway, at most 5 s after a write.

| Rejected | Why |
|---|---|
| Wall times alone | [Tried before](appliance_outage_hides_site_conflict.md): any clock step caused a conflict. |
| The new hosts store their age | It stops during the outage too. |
| Any write since the link was lost counts as late | Most asynchronous disasters would end in a conflict. |

**Cost.** A clock step across such a restart can cause a needless conflict, or hide one. [A crash of the old host](splitter_crash_hides_site_conflict.md) needed another fix.

**Tests.** `test_outage_of_the_new_site_does_not_hide_a_write_after_the_switchover`, `test_restart_of_the_old_host_does_not_hide_a_write_after_the_switchover`.

**A later find, by reading.** One standby host could be activated after the whole site's restart. Its small age then disabled the wall time, although the other hosts had served before the outage.
The source coordinator now reports an age only if every host has one. No test shows this case.
