# An appliance outage suppresses a site conflict

**Found by** a model tester.

**Symptom.** The old site wrote 8 s after a switchover without it. The new site's appliance was down for 20 s. The old disks were then saved and overwritten without a choice.

**Cause.** The write's age was compared with the group's elapsed time since the demotion, which stops while there is no coordinator.

**Fix.** The activated hosts report for how long they have served, on their monotonic clocks. The larger of that and the elapsed time applies.

**What failed.** The first fix stored the demotion's wall time. A clock step, or a new coordinator with another clock, then caused a needless conflict (`site_loss` seed 142).

**Remaining.** [A restart of a whole site](site_restart_hides_site_conflict.md) loses the monotonic ages.

**Test.** `test_appliance_outage_does_not_hide_a_write_after_the_switchover`.
