# Witnesses instead of etcd in the write path

## Problem

Since [a fix in 0.5.0](bugs/old_disks_lose_last_synchronous_writes.md), each synchronous, failed-over and test-image write waited for a paced etcd
transaction: 19.5 ms with 8 hosts and 4 appliances, and 49 ms with 40 and 8. The record must stay, because after a power loss nothing else shows that
every copy lacks an acknowledged write. It only has to be on a disk that is not a copy's.

## Options

| Option | Outcome |
|---|---|
| Unpaced transactions | Measured for that fix: etcd takes three cores with 8 streams. |
| Record the position in parallel with the append | A plain power failure could leave the witness ahead of every disk. That looks like a loss, after which a failover drops acknowledged writes. |
| Record it once the primary's own disk has it | The same, if the primary is then declared lost. |
| Any appliance may record, and a restart asks all | A restart would wait for every appliance of the site, also one that has been down for days. |
| One listed witness | Its failure or slowness puts etcd back in the path until it is replaced. |
| Two listed witnesses, and both must reply | A restart could do without one, but each write waits for the slower, and a failure needs etcd. |
| **Two listed witnesses, and either may reply** | Chosen. A restart asks both. |

The list is in the copy set and not in the checkpoint, because views carry the copy set over, and catalogs and the check for an old etcd cover its revision.

## What it costs

- **A restart can wait for one more appliance.** After a reboot of all its copies, a stream waits for a witness that stays down, until `copy declare-lost`.
  Continuing after a timeout would turn a slow boot into a silent loss. Most groups have copies on that appliance and wait anyway. A restart of processes
  does not wait, because the commit marker is exact.
- **One disk replaces a majority of three.** If the witness's disk loses the same synced writes as all copies, only the checkpoint of each second remains.
  A witness without any record makes the restart unverified. It does not make it wait, because one replaced disk must need no operator.

## What went wrong

- The first rule proposed a witness's removal as soon as it failed. During an outage of etcd that transaction has no outcome, so a witness that only
  restarted would not count again until etcd returned. No change is proposed while etcd is stalled.
- The first plan changed the list in the transactions of the in-sync set. Those overwrite the checkpoint without a condition, so a delayed one could have
  undone the checkpoints that had replaced the failed witness. The list now changes in the checkpoint's own, conditional transaction.

## Tests

With the poll of the witnesses disabled, 7 of the first 17 cases of `witness_test.cpp` fail, and so do 10 of 20 seeds of `witnessed_sync_tail`. The system tests of the
checkpoint have two appliances, and keep their assertions. The fault harness passed in both modes with `--duration 8m --seed 35`, which drew 19 reboots with a faulty witness.
[The latency of a commit](commit-latency.md) has the figures.
