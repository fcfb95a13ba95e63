# A link cut between the vote and the decision blocked production

Known since the design of the write stop.

## Symptom

The link is cut just after the source site has confirmed the write stop of a planned failover or a rollback. The hosts blocked
their clients until the link returned, and no command released them. No write was lost.

## Cause

The source site had [promised not to resume](../write-stop.md), and the decision was at the recovery site.

## Fix

**A rollback is decided when the source site stores `PHASE_OVERWRITE`**, because no host overwrites before that. Until then the source
site aborts after 10 s without contact, also after its vote. The recovery site cancels a rollback in that phase when a report shows
the abort, and a second `ConfirmWriteStop` has ruled out a delayed report.

A restored or emptied source etcd needs four rules:

| Risk | Rule |
|---|---|
| etcd has lost the abort, and the hosts would overwrite writes that the undo bookmark lacks | A host keeps its record of the abort against older specifications. An assignment for that host omits the rollback, and its attachment stores the abort again. |
| etcd has `PHASE_PREPARE` of a rollback that is overwriting | There is no abort while a host reports a later specification. |
| etcd has the abort of an earlier workflow | An abort names its rollback, and cancels no other that is overwriting. |
| Some hosts have overwritten all the same | Their volumes are refused, as after any abandoned rollback. |

**A planned failover has no safe automatic release.** It promises that only one site accepts writes. Take any protocol, and the last message whose arrival lets the recovery site serve. Cut the link just before it arrives in one run,
and just after in another. The source site sees the same in both. If it resumes, both sites serve in the second run; otherwise it blocks in the first. A lease needs bounded clock drift and pauses, which the fault model
does not grant, and the recovery site would have to stop serving at its end. `test_link_cut_after_the_vote_of_a_planned_failover_needs_no_command` is the expected failure. The operator can see both sites, so
`group unblock` aborts on their word. If they are wrong, the result is that of an unplanned failover across a cut link: the hosts are
fenced when the link returns, and the failback saves their writes.

**The abort of a synchronous `rollback --volume` after the vote begins a new mode revision.** Until the recovery site has learned of the abort, its failover undoes whatever the rollback's
sync sessions have of those volumes. The new sessions acknowledge nothing until every stream has one, and a failover then uses those. So the volumes open for reads at once. Writes wait for the link,
as they do anyway, and also for a host that is down.

At first the abort waited for `group set-mode async`, and the volumes stayed closed. Withholding acknowledgements only until the cancellation was rejected: the undo outlasts it until the next point.

## Tests

`test_write_stop.py`, and the scenario `lost_write_stop_vote`, which also restores or empties the source etcd after the abort. Without the
first rule, 3 of its first 60 seeds overwrite production.

## Cost

One more admin operation. A rollback that is cancelled in this way leaves its undo bookmark.
