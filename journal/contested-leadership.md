# Appliances that reach etcd but not each other

**Problem.** An appliance claims a group when its leader misses pings for half a second. In a partition that leaves etcd
reachable, each side sees the other as dead. A delay of 10 s after a deposition only slowed the exchange, and every change of
the sequencer is a gap.

| Option | Result |
|---|---|
| An etcd lease per leader | Not built: every takeover would wait for the lease, 2 s or more instead of 0.5 s. |
| Never reclaim from an appliance that claimed while it was unreachable | Not built: if it then dies, the group has no leader, and an isolated appliance keeps what it took. |
| Heartbeats in etcd while any peer is unreachable | Not built: every survivor would write for as long as an appliance is down. |
| Probe such an appliance through etcd | Kept. It is replaced after four unanswered probes, or if its answer shows that it reaches less. |

The first takeover needs no probe, so a real failure is handled as fast as before. The answers order the two sides strictly,
so the leadership changes at most until the better side has it.

The scenario `split_site` then failed 3 of 40 seeds for another reason. A host that was cut off from one of two appliances
never fetched a listing from the other: its listing named that one as the coordinator, and each refused grant sent the poll
back to the unreachable appliance. The exchange of leadership had hidden this. With that fixed, 150 of 150 seeds pass.
