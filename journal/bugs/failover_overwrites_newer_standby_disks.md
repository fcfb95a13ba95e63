# `failover --at` overwrites standby disks that are newer than the journal

**Found by** a model tester.

**Symptom.** The destination of a planned switchover was lost before it had offered a point. After the advised `failover --at`, the surviving disks followed that old point, and lost acknowledged writes.

**Cause.** The failover's first point belongs to the current pair epoch, which was the only condition for following.

**Fix.** Such a failover stores the standby hosts in `newer_standby_hosts`. They get no follow target until `standby add --overwrite` names them, and the command's question says so; see
[unsaved content](../unsaved-content.md).

**Cost.** One more command before the switchover. A takeover is still refused after that failover, so the newer data must then be copied from the disks.

**Test.** `test_failover_to_an_earlier_period_keeps_newer_standby_disks`, and the scenario `outdated_failover`.
