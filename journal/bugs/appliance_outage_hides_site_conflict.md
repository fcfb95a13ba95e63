# An appliance outage suppresses a site conflict

**Found by** a model tester.

**Symptom.** The old site wrote 8 s after a switchover without it. The new site's appliance was down for 20 s. The old disks were then saved and overwritten without a choice.

**Cause.** The write's age was compared with the group's elapsed time since the demotion, which stops while there is no coordinator.

**Fix.** The demotion also stores the wall time, and the larger of the two ages applies.

**Cost.** A forward step of the wall clock can cause a needless conflict. A backward step during an outage can still hide one; the writes are then in the salvage image.

**Test.** `test_appliance_outage_does_not_hide_a_write_after_the_switchover`.
