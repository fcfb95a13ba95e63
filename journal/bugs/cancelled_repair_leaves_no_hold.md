# After a power loss in synchronous mode, a change to `async` replaced replicated blocks without a hold

Found by a model tester.

**Symptom.** A host lost power in `sync_pending`, or returned with a slightly old disk in `sync`. The operator set the group to `async` during a link outage. The resync then replaced
replicated blocks, with no `before-resync` bookmark and with the health `ok`.

**Cause.** A start set `may_lack_committed_writes` and `has_lost_cache` only for a stored `MODE_ASYNC`, and relied on the repair otherwise. The change of mode cancelled that repair.

**Fix.** A start sets both in every mode, and only a finished repair of all marked regions clears them. So they also stay if the repair is not possible, or omits the unreplicated part of a grown volume.

**Tests.** `test_resync_is_held_if_synchronous_mode_is_cancelled_after_a_power_loss`, `ResyncAfterACancelledRepairReportsTheReplacedBlocks`, `RepairedOldDiskIsNoLossOfCachedWrites`.

**Cost.** A power loss of a synchronous host that is not repaired leaves a hold, as one of an asynchronous host does.
