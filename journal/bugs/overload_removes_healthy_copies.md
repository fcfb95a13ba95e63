# Under overload, healthy copies were judged slow

Found by benchmarks, and then shown on one machine.

## Symptom

Three appliances each ran for 1 ms of every 15 ms, under 5,000 writes/s. Two left their in-sync sets within 7 s. The lag fell from 5 s to
under 1 s, and the group stayed degraded for the remaining 40 s. In a site that was far shorter of CPU, a removed copy's rebuild started
another round every 5 s, because trimming passed it. No data is lost, and the group heals when the overload ends.

## Cause

The busiest disk collects the queue. Its peers wait for it, so their own appends become short, and the comparison of latencies then
blames it. Appends do not wait for a copy that was slow, so its transfer gains only when the load leaves room.

## Failed attempts

The scenario `overloaded_site` limits every disk to two thirds of the load, and requires that no in-sync set changes.

| Attempt | Seeds that pass |
|---|---|
| None | 2 of 16 |
| A disk must be 20 times slower than its peer, instead of 5 | 3 of 24 |
| Also, a link is blamed only if replies are far slower than both disks | 5 of 24 |

The ratios between equal disks reached 33, and some seeds end in the timeout of 3 s. Neither change was kept, since both hide real
faults. Comparing the bytes written would not find a disk that is slow from the start: in-sync copies write the same bytes.

## Fix

A disk is slow only if its peer also writes three times as many bytes per second in which it is busy. That speed does not depend on the queue.
The stall timeout grows with the backup's write latency, and a backlog of trimming removes no copy. [Joining at the head](../joining-at-the-head.md#slow-members) has the trials.

## Test

`overloaded_site`. 16 of 16 seeds pass.

## Two further causes

Seed 81008740 of `overloaded_cpus` failed in a sweep, and longer sweeps of two scenarios then showed both.

**The verdict preceded the overload's detection.** In all four failed seeds of `overloaded_cpus`, a primary removed its backup as slow while its own timers were already late.
A verdict needs a lag of 1 s, and the [site's state](../overloaded-site.md) needs four late samples on two appliances, and a ping between them.
An appliance now counts no other one as slow while its own last sample was late.

**Saturated disks were no overload.** In five failed seeds of `overloaded_site`, a backup counted as slow, and in two it was silent for 3 s. Its write latency reaches the primary only
in replies, so a backup that waits for its disk looks like one behind a slow link. A sustained write latency over 100 ms now counts toward the site's state, like a shortage of CPU.

| Seeds 1 to 100 that pass | Before | After |
|---|---|---|
| `overloaded_cpus` | 97 | 100, and 81008740 |
| `overloaded_site` | 93 | 100 |

The two changes were measured only together. The eleven scenarios with a slow disk, link or CPU, a rebuild or pauses still pass 16 of 16 seeds each.
The unit tests are `ApplianceWithALateTimerCountsNoPeerAsSlow` and `TwoSaturatedDisksOverloadTheSite`.

The cost is that a site with two saturated disks keeps a really slow copy, and waits 9 s instead of 3 s for a silent backup. That was not measured on real machines.
