# The cost of many groups

## Problem

1,000 idle groups of two hosts on 40 hosts and 8 appliances per site took 8.5 cores (hosts 1.6, source appliances 1.6, recovery appliances 5.0, etcd 0.4)
and 4.8 MB/s of the link. The profile was flat: its largest entry was the lookup of a key in the mirror, with 11%. Each of 4,000 copies
and each coordinator had several timers. Three quarters of the link's bytes went to the source site, whose reports each had the status details.

## Options

| Option | Result |
|---|---|
| One request per pair of appliances that carries every group's report | Not built. A channel already writes the messages of one turn together, so aligned ticks batch them, and each group keeps its own timeouts and errors. |
| Omitting unchanged host reports, pin sizes and trim candidates | Not built. With 125 busy groups, copies' reports were about 10% of the recovery appliances' samples. Groups with hundreds of pins were not measured. |
| Events instead of every poll | Rejected. Many conditions depend on elapsed time, and a missed event would stall a group for good. |
| Events that end a wait, and polls whose interval grows with the groups per appliance | Chosen. A small site keeps its intervals, and a missed event costs at most 8 s. |

## Steps

Single runs on a machine with a load average of 80 to 220, and with other changes between the rows.

| Change | Cores | Link, MB/s | `failover --all`, s |
|---|---|---|---|
| Before | 8.5 | 4.8 | |
| Paced polls and reports, details on request, copies woken only by their group's keys, 96 groups at a time | 7.5 | 1.0 | 61 |
| Paced watermarks at the hosts; [reused API connections](bugs/group_batch_floods_appliances_with_handshakes.md) | 3.4 | 0.28 | 20 |
| Paced heartbeats, membership reviews and failed-over watermarks; two runs, at about 100 and 220 | 2.0, 2.7 | 0.36 in the second | 9.5, 68 |

The first step gained less CPU than expected: 4,000 watermarks per second each caused an append on two copies, a maintenance step, a report and a pass of the trimmer.
More concurrency did nothing for the failover, which was limited by TLS handshakes. The cause of the 68 s was not isolated.

## Overload

A fixed ping timeout replaces an overloaded appliance, and its groups overload the next. The timeout now follows the slowest recent ping of the
site, but only where an appliance has many groups. With that and bounded rounds of claims, creating 1,000 groups at a load average of 150 started one sequencer per group.
The two were not measured separately. Since leaders are also balanced, the same creation starts about 1,036.

## Simulation

With the factor forced to 8 in every scenario, 700 of 701 seeds passed. In `slow_single_queue_link`, a host's lag of 3.3 s exceeded that scenario's bound. The cause was not isolated.
