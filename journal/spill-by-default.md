# Spilling by default, and across restarts

A burst of 1.5 times the link removed 30 s of points with the default settings. [The first spill](spilling.md) was off, had no default size, kept about
1 KB of memory per batch, and was lost at every restart.

## Restarts

| Option | Verdict |
|---|---|
| Drain before the stop | Kept while it takes under 15 s. Clients cannot wait for an outage to end. |
| Send the stored batches, and only then record | Rejected. The gap would last for the rest of the outage and the catch-up. |
| Continue the stored epoch | Rejected. A snapshot of the stopped host would give a position a second content, which the primary discards as a duplicate. |
| **Record in a new epoch, and open it after the stored ones have committed** | Built. It needs no change at the recovery site. |
| Also survive a crash | Not built. The oldest batches are those in flight, so every batch would have to be synced before it is sent. |

## Size

Half of the free space needs no setting, and several splitters on one disk still leave room. A fixed default is too small for a busy host or too large for a
small disk. Sparse volumes can grow into the rest, so the spill gives its space back before they would fail.

## Measurements

`bench/run burst-continuity` and the scenarios beside it: 8 hosts at 1/100 of the full site's rate, link and buffers, with incompressible data. The load average of the 32
cores was 40 to 80. Lost seconds and the link's use depend on the scaled link and not on the CPU, but these runs say nothing about a host's disk at the full rate. Every
run ended with a verified restore. "Off" is the same build with `spill_size = 0`.

| Fault | Spill | Lost s | Until a current point, s | Use of the link meanwhile |
|---|---|---|---|---|
| Burst of 20 s | 0.5.0; off | 29.8; 31.2 | 15.7; 16.6 | 99%; 100% |
| | On | 0, 0 | 26.8, 26.3 | 100% |
| | On, zipf-distributed volumes | 0.12, a grant timeout | 26.8 | 100% |
| Outage of 60 s | Off, zipf-distributed blocks | 89 | 37 | 100% |
| | Off, uniform blocks on 4 GiB | 136 | 85 | 100% |
| | On | 0 | 99 | 100% |
| Outage of 600 s, at 1/500 | On | 0 | 1,001 | 100% |
| Outage of 40 s with a restart | On | 0.18 | 68 | 100% |
| Outage of 40 s; two hosts at 61 MB/s together, default buffers, 400 MB/s | On | 0 | 10 | 76%, with the reconnection |

So a catch-up takes 1.2 to 2.7 times as long as a resync, and `group discard-backlog` offers that trade. An outage of an hour was not run.

## What failed

- Batches of 1/32 of the buffer: 16 spilling streams overflowed it with the few that each keeps in memory. Their size now shrinks with the number of streams.
- Spilling every write. Under a load above the link's rate, a resync behind the spill never started, although those writes add no point. The simulation found it.
- A quarter of the buffer in flight. It limited a long link far more than no spill did, and it applied only once half was in use anyway.
- Resyncing only after the spill has drained. One failed write would have cost the rest of the outage.
