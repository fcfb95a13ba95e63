# Where a group's bandwidth limit is enforced

Equal shares per relay [passed half of the limit](bugs/bandwidth_limit_per_relay.md). Only the last option was built.

| Option | Verdict |
|---|---|
| A larger burst per relay | It hides uneven use only until the bursts are spent, and multiplies the excess by the number of relays. |
| Shares per host, from the hosts' reports | A busy host waits a report interval for its share, and a host does not know what a relay's compression leaves. |
| One relay for a limited group | A high limit then needs more than one appliance can forward. |
| **One token bucket at the source coordinator** | Exact for any spread of requests. It adds a LAN round trip per batch, only in a limited group. |

A reply's size is unknown when its request leaves. Charging it afterwards would let a host's whole read window through at once, so
the uncompressed size is reserved and the difference returned.

A priority queue alone would still make a synchronous write wait until the initial copy's last batch is paid for: 4 s at 256 KiB/s.
So foreground transfers wait only for the foreground's own debt. The background keeps a tenth, so that `volume add` ends under any load.

## Measurements

The limit was 8 MB/s and the round trip 40 ms. Each figure is one run of about 20 s, and includes the traffic that is not limited.

| Appliances per site | Hosts | Link rate under 12 MB/s of writes | During a rollback |
|---|---|---|---|
| 8 | 1 | 100.5% of the limit | 100.1% |
| 8 | 3 | 100.2% | 100.7% |
| 2 | 1 | 99.9% | 100.3% |
