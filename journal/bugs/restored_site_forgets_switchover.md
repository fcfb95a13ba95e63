# A restored site forgot a switchover that its hosts knew

Found by a model tester.

**Symptoms.** The appliances and etcd were restored from before a switchover, and the hosts kept their disks.

| Restored | Then |
|---|---|
| The new production site, while the other was lost | `failover` served the backup beside the running hosts, and both acknowledged writes. |
| That site, after an unplanned switchover | A synchronous group became asynchronous. |
| Both, after one switchover | The standby hosts refused the specification for good. |
| Both, after two | The production hosts were fenced. |

**Cause.** The activation was only in the restored ordering record. The recovery of host changes skipped other pair epochs and standby directions, and a host's first activation counted as current after its demotion.
The hosts also [hid their mode](restored_etcd_adopts_overridden_mode.md) while they overrode it.

**Fix.** Each direction [takes its epoch and role from its hosts](../lost-switchovers.md).

**Tests.** `tests/system/test_lost_switchovers.py`.
