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

## Open: a late wait for a transfer

`slow_catch_up` still failed 1 of 300 fresh seeds after these fixes. Two transfers share a disk that is slower than their load. The first
runs near its minimum share and keeps the second waiting, in rare seeds for over a minute. Then both lose, and appends wait for
them once, as designed, but after the scenario's 140 s. The host's lag can reach tens of seconds. No data is lost.

Ending that exclusion after 45 s did not help: 3 of about 200 seeds failed, because the wait then began at 100 s and lasted a minute. It
was removed again. Ending the wait early would keep a stream under a closed-loop load on one copy for ever. No fixed seed
shows this for long, since every change of the code shifts the draws.

`slow_appliance_link` failed 1 of 600 fresh seeds, at a lag of 3.001 s: the verdicts on a link with fair queues came after about 3 s.
