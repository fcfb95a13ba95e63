# Moving a sequencer within its term

## Problem

On the [large site](where-the-time-goes.md#at-the-limits), 189 and 190 sequencers moved for balance in runs of 14 minutes, and each move was a gap of up to 1.6 s.
The logs show why. One host's verdict marks an appliance as a slow sequencer, which moves all of its 35 groups. The mark expires after 5 minutes, and the balancer moves 35 back.
The first run had six such marks.

## Options

| Option | Verdict |
|---|---|
| Move fewer groups | Done too, but drains and planned restarts would still leave gaps. |
| Put the last index into the leader record | Rejected. A restored etcd could give it to the same process again, which would repeat GSNs. It covers only the balancer's moves, and is a new stored format. |
| Let a range span two terms | Rejected. The deposed sequencer may still grant, so the terms' GSNs are not ordered in time. |
| **The successor fetches the counter from its predecessor, which destroys it first** | Built. The value exists once, and only in memory, so one process at most grants in a term, and all of its grants follow its predecessor's. Any failure begins a new term, as before. |

It applies to every change of coordinator whose predecessor answers within 300 ms: balancing, a drain, SIGTERM, a slow sequencer, or one that has lost the link or etcd.

Two rules of the hosts assumed that a term ends with its coordinator. A host released its waiting writes when the directory named another one, and after two refusals. The first rule is deleted.
For the second, the predecessor grants until the fetch and forwards afterwards, and the successor holds requests until its fetch has ended.

On the large site, 323 successors then continued their terms in 330 s, none failed to, and no move left a sampled gap.

## Cost

A stalled predecessor delays the new term by 300 ms. A host of 0.6.0 still leaves a gap if a write is waiting when it learns of the move.

A [stopped host's range](bugs/sequencer_move_restarts_range_of_stopped_host.md) continues too. The balancer does not move such a group, because that host cannot probe the successor.
