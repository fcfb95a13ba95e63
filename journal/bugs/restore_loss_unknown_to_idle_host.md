# A host that was down since the backup extended the restored cut

Found by reading, and then reproduced. The case of a crashed host was new.

**Symptom.** host0 was down from before a backup of the recovery site. host1 wrote synchronously, and went down before the restore. host0 returned and wrote, and a failover had its write without host1's.

**Cause.** Each host checks only its own stream for a loss. host0's had lost nothing if it had crashed, because no point is offered then. If it had stopped, the evidence was in the memory of the source coordinator.

**Fix.** The recovery site reports each synchronous stream's newest write, and the source coordinator keeps the maximum. It stores that with its report. At first it did so every 30 s and when an exchange failed, which [was not enough](unstored_writes_hide_restore_loss.md).
It returns the streams that are reported lower. The recovery coordinator confirms that with their primaries, and sets `highest_lost_gsn`, which ends the final cut at the last offered point.

| Rejected | Why |
|---|---|
| Storing the last watermark of a stopped host | It misses a crashed host, and costs a write per watermark. |
| Comparing each stream's highest GSN | The watermarks for a stopped host raise it again. |
| Assuming a loss after each change of the source coordinator | A failover would omit acknowledged writes while any host is down, without any restore. |

**Limits.** The record follows the first two exchanges after `site recover`, so a failover within about a second of them can precede it. Writes of the last second before the recovery site stopped are not reported.
The hosts' own flag has neither limit, so it stays.

**Cost.** About 25 bytes per synchronous stream in each report.

**Test.** `test_next_source_coordinator_knows_of_the_writes_that_a_restore_has_lost`.
