# Balancing a site, and rebuilding on every appliance

## Problem

With 32 groups, six appliances were added to each site of two. No sequencer or coordinator moved in 150 s, because the election keeps any live leader.
Copies moved one per 3.5 s, even of 4 MiB volumes: 51 of 96 moves in 180 s. A host of any size had one stream, and so one pair of appliances.

## Coordinators

| Option | Verdict |
|---|---|
| The first appliance of the election's rendezvous hash claims the group back | Rejected. It needs no state, but 32 hashes on 8 appliances are rarely within 25% of even, it ignores load, and the claimant cannot know that a command is running. |
| One elected balancer per site | Rejected. It needs another election, and a request to ask each leader whether its group may move. |
| Each leader gives groups away while it is above the mean | Rejected on paper. One group with half of the writes raises the mean above every other appliance, so an added one would get nothing. |
| **Every appliance plans the whole site from etcd, and makes its own moves** | Built. The plans agree without a message, and the handover is one compare-and-swap of the leader record. |

A move of a sequencer costs a gap, so the rules favor staying. The threshold of three idle groups keeps small sites still. Peaks decay over days, because a
shorter memory would move groups onto a busy group's appliance every night and off it every morning.

An appliance that the hosts cannot reach used to be harmless until a leader failed. With balancing it would have stopped its groups' points, and no host could
have reported that to it. So the hosts probe the successor first.

A handover within one term would leave no gap. It was [built later](sequencer-transfer.md).

## Copies

Repeating the old search for each of 60 concurrent moves would score 3 million candidates per plan at 1,500 streams and 16 appliances, on the event loop. Copies are
now ranked once per appliance, and only the heads of the rankings are scored again. With a single ranking per appliance, an added appliance got four of six primary roles,
because the order was stale after the first move. Primaries and backups now have separate rankings.

Idle copies used to be balanced by number, and the smallest moved first, so an added appliance would have stayed nearly empty. Stored bytes now count as load.

## Standbys

Choosing a replacement when it is needed lets every coordinator pick the same idle appliance at once. Hashing avoids that, but with 7 copies on 7 appliances
one usually gets two or three, and the slowest determines the rebuild. Standbys are therefore planned in advance for the whole site, by what each would take from each other appliance.

Concurrent rebuilds after a loss are not limited: a queue would not shorten the time until the last one ends. The budget applies only to appliances that answer but are late.
A budget of exactly one appliance would leave half of the streams of a broken link degraded, since each end reports the other.

## The main job

A first trial of three minutes gave the volumes the load generator's default skew, at 1/75 of the rate, link and buffers. Killing the sequencer during a burst then
overflowed two hosts: writes without a GSN cannot be spilled. The resync waited behind the spill, and ended two minutes later. With a skew of 0.5, the same
coincidence cost 3 s, on a machine with a load average of 170. The 30-minute schedule loses the
sequencer between bursts, and a recovery appliance shortly before one.

The first run of 30 minutes found [a bug](bugs/uneven_catch_up_trims_unoffered_points.md). Its machine had a load average of 200 to 240 on 32 cores. One stall
there made four sequencers in a row give up as slow, since no probe of a successor was answered within its round, and that left gaps of up to 8 s.

These are all runs after the fixes of that bug and of [the sequencers](bugs/stall_replaces_successive_sequencers.md). They shared 32 cores with builds and tests, and their processes had a nice value of -15.

| `bench/run main-job` with | Volumes | Load average | Lost s | Longest gap, s | Rebuild, s | Result |
|---|---|---|---|---|---|---|
| `--rate 2000 --duration 240`, without the sequencers' fix | 2 MiB | About 140 | 0.19 | 0.19 | 10.6 | Passed |
| `--rate 2000` | 2 MiB | 120 to 180 | | | | Stopped after 7 minutes, because its 13 GB exceeded the memory set aside for it |
| `--rate 1000` | 1 MiB | 100 to over 300 | 0.29 | 0.29 | 12.3 | **Passed.** The only gap was the killed sequencer's. The restore had all 1,988,126 writes. |
| No option: 1,500 writes/s | 1 MiB | 160, and 340 a minute later | 20.7 | 3.4 | 11.4 | **Failed** the check of the gaps. No resync; the restore had all 2,948,760 writes. |

In the last run, the five longest gaps began within 48 s, just after a whole test suite had started on the machine. A sampling loop with the same priority took up to 14 s instead of 6.
Grants timed out throughout that minute, which also had the scheduled kill. Two sequencers gave up as slow, 47 s apart; the second had stalled 94 times, and its best peer 45 times.
So a peer that is merely less bad still counts as better. What stalled processes of that priority was not diagnosed, and the run was not repeated. No run had an idle machine, or the full rate.

## Rebuilds

The first version of `rebuild-under-load` limited only the connections that an appliance had when it was polled. A backfill's new connection escaped that, and seemed to use
7.5 times the spare capacity. With a queue of 0.1 s in front of each appliance, one run with four appliances used 81%. The queue now holds 0.5 s, so that it delays bytes as a disk does.

With eight appliances and 28 streams, the greedy choice of standbys gave one appliance two of the seven lost copies and another none, in both runs that were inspected. That appliance has the
least spare capacity and twice the work. A lower threshold for changing a standby did not raise the share. Exchanging the standbys of two streams was not tried.
