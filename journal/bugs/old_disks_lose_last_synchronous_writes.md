# Open: a loss of the last synced writes on every disk can go unnoticed

Found by an independent model tester (`old_disks_lose_last_synchronous_writes.py`,
`old_disks_lose_last_test_image_writes.py`).

## Symptom

The recovery site loses power, and every in-sync disk of one stream returns without its last second of synced writes. A
synchronous failover then serves a data page without the log record before it, and a test image an older block, with no
warning. Offered points stay consistent.

## Cause

After a power loss, only the checkpoint in etcd shows what a stream had committed, and it is up to 1 s old. In the second
script no other store survives, so a fix for both needs etcd to know of a write before its acknowledgement.

## Attempt

**A checkpoint before each acknowledgement** was built: [the patch](old_disks_lose_last_synchronous_writes.patch). The
waiting writes of a stream share one transaction, and stop waiting while etcd takes over 1 s. Both scripts then pass.

It was measured alternately, three times each, with 8 synchronous streams, 4,000 writes/s for 10 s, a 40 ms round trip, and
all data in memory, on a shared 32-core machine with a load average of 43 to 84. The log writes' p50 rose from 42.7, 41.7 and
41.9 ms to 50.6, 47.2 and 50.1 ms. The recovery etcd's CPU time rose from 0.7, 0.8 and 0.8 s to 25.9, 33.3 and 30.0 s.

So 8 streams keep three cores of etcd busy, and a site has 40 or more. The same etcd holds the leases that detect failures,
and every failover needs it. The patch would put that at risk under plain load, to cover disks that break the fault model, so
it is not applied.

The next attempt should write one key per appliance, with the positions of all its primaries, at most every 5 ms and outside
the mirrored prefix. That bounds the load by the number of appliances. The other exact design, positions in grants and
batches, changes the batch format and does not cover test images.

## Test

`test_unwitnessed_loss.py`, which is expected to fail.
