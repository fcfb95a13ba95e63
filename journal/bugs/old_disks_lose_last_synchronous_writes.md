# A loss of the last synced writes on every disk went unnoticed

Found by an independent model tester (`old_disks_lose_last_synchronous_writes.py`,
`old_disks_lose_last_test_image_writes.py`).

## Symptom

The recovery site loses power, and every in-sync disk of one stream returns without its last second of synced writes. A
synchronous failover then served a data page without the log record before it, and a test image an older block, with no
warning. Failed-over volumes and salvage images had the same defect.

## Cause

After a power loss, only the checkpoint in etcd shows what a stream had committed, and it was up to 1 s old.

## Options

| Option | Outcome |
|---|---|
| After a reboot of every copy, serve only what is provably complete | Only the checkpoint is provable, so a plain power failure would lose a second of acknowledged writes. |
| Store the other streams' positions with each batch | It finds a lost write only if a later one depends on it. A lost last write, and any write to an image, stay silent: in the second script no store but etcd survives. |
| One transaction per stream before each acknowledgement | Built. With 8 streams, etcd's CPU time over a 10 s load rose from 0.8 s to 26-33 s, and it grows with the streams. That endangers leases. |
| One key per appliance | It needs a second record, with its own pruning and its own rules after a restart. |
| Wait only for FUA and FLUSH on exports | The attach supervisor's heartbeat is a flush, which must not depend on a primary. |
| **The existing checkpoints, in one paced transaction per appliance** | Chosen. |

## Fix

An acknowledgement waits until the checkpoint has the write. `CheckpointWriter` shares one transaction among an appliance's
streams, and paces itself so that all appliances together stay within a fixed budget. It takes the number of writing appliances from the
revisions since its last transaction, so a single busy appliance gets the whole budget. No stored format changes.

If etcd takes over 1 s, writes continue without checkpoints, because replication must not depend on etcd. What remains therefore needs
three faults together: no etcd, a power loss, and disks that lose synced writes. Then no surviving store knows of the write, so the only fix would be to
stop every such write while etcd is down.

No rule at the restart can help. Take two runs in which etcd stops and the site later loses power. In one, a write is acknowledged in between, and every disk
loses it. In the other, no write is issued. Both leave the same bytes in etcd and on every disk, including any mark that the appliances would store when they begin to
work without etcd. The second is a plain power failure, after which every write must be served, so the first is served too. The source site is no witness either,
because a failover must work without it.

## Cost

Three alternating runs with all data in memory, on a shared 32-core machine with a load average of 180 to 210, which inflates every
latency. The load is 4,000 writes/s of 4 KiB, with a 40 ms round trip. A cell has the values before and after.

| | 2 appliances, 8 streams | 8 appliances, 16 streams |
|---|---|---|
| CPU time of the three etcd members over 10 s, s | 0.9, 1.0, 0.9 → 7.8, 7.8, 5.9 | 1.8, 1.6, 1.4 → 9.7, 8.7, 10.5 |
| Synchronous, p50 in ms | 71, 69, 68 → 94, 86, 100 | 70, 71, 70 → 140, 135, 107 |
| Failed over, p50 in ms | 6, 8, 6 → 33, 27, 38 | 15, 16, 18 → 78, 65, 51 |
| Failed over, one write in flight, p50 in ms | 0.3, 0.2, 0.3 → 7.7, 7.3, 7.0 | 0.8, 0.8, 0.9 → 15, 13, 11 |

Every run kept the offered rate. Asynchronous replication does not wait. When etcd fails, the waiting writes pause once for 1 s per appliance.

An independent model tester (`test_slow_etcd_follower_throttles_writes.py`) found two more costs. That pause was at first per stream, so a client
that wrote to 8 streams in turn waited 8 s; the appliance's writer now decides it. And a follower that lags by 150 to 200 ms adds about 100 ms to each
write of the appliances that use it. They now [leave such a member](slow_etcd_follower_throttles_writes.md).

## Tests

`test_unwitnessed_loss.py`, of which three cases fail without the fix. One more shows what remains, and is expected to fail. The scenario `stale_sync_tail` now also draws a power loss.
`checkpoint_writer_test.cpp` checks the bound on the rate, and the timeout.
