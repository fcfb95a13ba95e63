# A removed volume returned after a switchover

**Symptom.** A volume was removed while the standby direction's coordinator was down. After a failover and a switchover it was a member again, and
refused, so the group offered no point.

**Cause.** Readiness checked only that the standby had every active volume, and an activated direction no longer copies the other's definition.

**Fix.** A planned switchover waits for the removal. After an unplanned one, the activated direction removes the refused volumes that the demoted
direction lacks, before its first point.

**Test.** `test_removal_that_the_standby_direction_has_missed_applies_after_a_switchover` in `test_switchover.py`. The planned case has no test.
