# A slow disk or link delayed appends for longer than the scenarios allow

Found by seed sweeps of `slow_catch_up` (29081822), `slow_appliance_link` (29094929) and `slow_single_queue_link`.

## Symptom

A host's lag exceeded 3 s. No data was lost. Of fresh seeds, `slow_single_queue_link` failed 59 of 100, `slow_catch_up` 1 of 200, and
`slow_appliance_link` 0 of 200. The two original seeds no longer replay, because other changes have shifted their draws.

## Causes and fixes

| Cause | Fix | Failures after it |
|---|---|---|
| Behind one queue, the slow appliance missed all of its peers' replies. It removed its healthy backup as unreachable, or replaced a healthy primary. | An appliance that hears from no peer suspects itself. It waits for the longer timeouts, and its primaries report themselves as slow. | 2 of 400 |
| Appends were made to wait for a transfer to that appliance while it was unreachable. | Only a reachable backup gets that. | 0 of 300 |
| A transfer's window grew with the fast replies of other sessions, before its own showed the queue. A rebuild then stalled a healthy appliance for 2 s, which was removed. | Only a transfer's own replies raise the link's window. | |
| A backup that another primary had found slow joined at its first contact with the head, with seconds of work queued. | It must keep up for 10 s, as for that primary. | |

The last two are from the trace of one failing seed of `slow_catch_up`, so their rates were not measured separately.

The first rule at first covered only silence. A tester showed that an appliance whose connections are rejected still made itself the only
in-sync copy (`isolated_appliance_removes_healthy_copies`), so refusals count too; see `test_appliance_fitness.py`.

## Tests

The three scenarios, with their limits unchanged.

## Cost

If all peers of an appliance fail together, it continues alone after 3 to 4 s instead of within 1 s. With three or more
appliances, any removal or takeover waits up to 0.3 s for the next ping of another peer. A site of two appliances has no
third to compare with, and behaves as before. For 5 minutes after an appliance was slow, each of its copies joins 10 s later.

## A long wait for a transfer

`slow_catch_up` still failed 1 of 300 seeds after these fixes. Appends waited for a transfer until it reached the head, even if its disk was
slower than the load, so the lag could reach tens of seconds. The scenario saw that only when an earlier transfer had postponed the wait.

Ending that postponement after 45 s did not help: 3 of about 200 seeds failed. Never waiting would keep a stream under a closed-loop load on
one copy for ever. So the wait now ends on the evidence that would remove a member: 1 s of lag, and a disk that is five times slower than
the primary's. The transfer must also be below the load. A closed-loop load builds no such lag, so appends still wait there.

The new scenario `slow_enforced_transfer` checks the lag during that wait. It failed 7 of 8 seeds without the rule, and 0 of 88 with it.

A slow disk could also join with 2 s of work queued, and take the primary role just before its primary would have removed it.
While commits are late, a preferred backup now waits 4 s (`CopyRoleTest`).

## Late verdicts on a link

`slow_appliance_link` failed 1 of 600 seeds. The traces of the seeds with the highest lag showed four delays that add up:

| Delay | Fix | Test |
|---|---|---|
| Delayed replies arrive in bursts, during which the rate looked normal. | A drop counts for 1 s. | `BurstOfDelayedRepliesDoesNotHideASlowLink` |
| A primary compared its throughput with its backup's, which its own stream had lowered. | A late stream needs no such comparison. | `LatePrimarySuspectsItsLinkAlthoughItsBackupReceivesLessToo` |
| Its verdict waited up to 0.6 s for a heartbeat. | It is sent at once. | The scenario |
| A new coordinator withheld points from the hosts for up to 1.5 s, awaiting the slow appliance on an indirect route. | It awaits only appliances that answer its pings. | The scenario |

The highest lag of a seed exceeded 2 s in 9 of 72 seeds before, and in 8 of 200 afterwards, with a maximum of 2.4 s. A smoother baseline of
the throughput gained little and was not kept, because bursts have caused false verdicts before.

## What remains

The first join of a slow disk can stall commits for the 3 s that the timeout allows. `ReturnOfASlowBackupDelaysNoAppend` is an expected failure. It also requires the backup to join, and its link needs 31 ms per write, so no
join can meet its limit of 20 ms.
