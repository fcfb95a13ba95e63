# Replacing a slow sequencer

## Problem

Every write waits for its grant. With 20 ms of delay on the sequencer's machine, version 0.3.0 took 45 ms per write, and with 5% loss its
ranges kept closing. The appliance still answered pings, so it was not replaced, and the status was healthy.

## Lost packets

TCP retransmits a single lost packet after 200 ms, and `grant_timeout` is 70 ms, so one lost packet was a gap. A longer timeout would
stall every host for that long when a sequencer dies. Instead a host keeps four connections, and repeats a late request on the next one
after each quarter of the timeout. A surplus grant only leaves GSNs unused.

## Deciding that the sequencer is slow

| Option | Verdict |
|---|---|
| A limit on the grants' latency | Rejected. A loaded site has round trips of 7 to 15 ms to every appliance, and each replacement is a gap. |
| Appliances compare their pings | Rejected. Two appliances cannot tell which of them is slow, and pings wait for the busy main loop. |
| Hosts always probe every appliance | Rejected. Finding 5% loss within a second takes hundreds of probes per second. |
| **A slow grant starts a comparison by up to three hosts** | Built. It costs nothing while grants take under 5 ms. |

Probes go to the grant threads, one at a time, and their mean is compared. A median would hide loss, and so would overlapping probes,
which trigger fast retransmission. Three of four rounds of 250 ms and most of the hosts must agree, so neither one pause nor one slow
host moves the sequencer. The verdict is a field of the appliance's record, which the election already reads for draining.

## Results

Two hosts and three source appliances on separate machines, with a round trip of 2 to 3 ms and one write in flight per host. One run each:

| Fault on the sequencer's machine | First slow write to the new term | Longest write | Grant timeouts |
|---|---|---|---|
| 20 ms of delay | 0.95 s | 80 ms | 0 |
| 5% loss | 1.36 s | 55 ms | 0 |
| None, for 13 minutes, with about 60 writes per host above 15 ms | No replacement | | 1 |

That timeout hit both hosts within 80 ms, so the sequencer's machine or its network had stopped for longer than `grant_timeout`.
Repeating a request cannot help then. The target of 30 minutes without a gap is therefore missed on these machines.

The simulation's `slow_sequencer` and `noisy_network` passed 150 seeds each.

## A takeover looked like slowness

With 40 hosts on separate machines, killing the sequencer made three successors in a row give up as slow, and the lag reached 4.4 s. No probe was
answered within its round, presumably because its new connection waited behind the hosts' TLS handshakes. A comparison now connects first. At the same time,
hosts began to spread their handshakes over a second, so the two changes were not measured separately. In three later runs, the kill caused one takeover.

## Repeated stalls

A stall of 120 ms every 2 s fell between the rounds of a comparison. A grant timeout now starts a second comparison, which counts late probes for 30 s. Counting the timeouts
alone was rejected, because a pause of the host or of the whole site causes them too. `bench/run sequencer-stalls`, at a load average of 50 to 75 on 32 cores,
lost 3.10 s with 0.5.0, and 0.64, 0.44 and 0.45 s with it: three stalls and the change.

## A busy sequencer looked slow

Starting 200 hosts of one group replaced the sequencer four or five times. A margin that grows with the hosts, and doubles after each replacement, reduced that to two. In
both, no probe was answered at all while hosts were attaching. With no comparison for 50 ms per host after an attachment, two runs had none.

## A stall looked like slowness

After a stall of the whole machine, [four sequencers in a row gave up](bugs/stall_replaces_successive_sequencers.md). Doubled margins cannot help when no probe is answered.

| Option | Verdict |
|---|---|
| Ignore rounds without an answer | Rejected. A sequencer whose grant threads hang would stay. |
| At most one replacement in 5 minutes | Rejected. Two slow machines of one rack would delay every write for that long. |
| **Repeat the comparison until a backlog would have drained** | Built: 3 s after a stall, 10 s after a takeover, and 10 s per appliance that is marked as slow. |

Its price: a sequencer that suddenly takes longer than `grant_timeout` for good is replaced after 3 s, where a fraction of a second sufficed, and those seconds have no points.

## Planned restarts

SIGTERM used to look like a crash. It now sets a field of the appliance's record, which the elections of coordinators and primaries read. Reusing the drain flag was
rejected: it moves copies, and the operator's setting must outlast a restart. `bench/run sequencer-restarts`, on the same busy machine, lost a mean of 0.18 s per restart
with 0.5.0, and 0.032, 0.055 and 0.058 s with the handover.

## When writes wait

Since [writes wait for a late grant](late-grants.md), a slow sequencer costs latency, and only its replacement costs points. On noisy virtual machines the old rule, two stalls of 52 ms more
than a peer, would make the only gaps of a run. Yet its damping had kept a sequencer that stalled most of the time for 34 s.

| Option | Verdict |
|---|---|
| Replace only after grant timeouts | Rejected. A machine that runs a quarter of the time would delay every write by 56 ms for good. |
| Rely on the mean round trip | Rejected. Probes are sequential, so one stall of 150 ms hides among 40 fast probes. |
| **Add up the stalled time** | Built. 1 s plus 50 ms per host in 30 s is 4% for 2 hosts and 10% for 40. A machine that stalls most of the time reaches it in 2 to 4 s, so one rule covers both cases. |

Consecutive late probes are now one stall. A backlog after a takeover is therefore no pattern, and this verdict needs no damping, unless it comes from a host of 0.6.0. Earlier replacements shorten the period instead, so they raise
the tolerated share, to a third at most. If every other appliance is marked as slow, the sequencer is compared with one of those, and clears that mark.

The successor used to be chosen by a hash. Probing the candidates from the hosts would add a quarter of a second to each takeover, and cannot be directed by a dead sequencer. So each appliance measures
its existing pings from the time at which they were due, and takes its fastest peer. That covers its own stalls and its own network, but not a fault on the hosts' side only.

The margins for 40 hosts are estimates from two full-size runs, and not tuned on them. The simulation's `stalling_successors` and `slow_candidates` test the rules.

The scenario `gap_causes` found that an earlier pause of 0.9 s doubled the time to replace a silent sequencer, to a gap of 2.1 s. A source appliance's ping timeout now grows to 0.6 s at most.

One seed of `busy_sequencer` then replaced a sequencer after a delay of 100 ms for 1 s. No host had written meanwhile, so none had reported a stall. A measured round trip of 70 ms now counts as one too.
