# Test writes for a status

## The problem

A group is promised to be `ok` only if a failover would work now. The status rested on periodic probes, so it stayed `ok` for up to 2 s after a data directory had vanished, 5 s after a disk had begun to return errors,
and 8 s after etcd had exceeded its quota. A model tester listed that as a contradiction in the manual.

## Options

| Option | Result |
|---|---|
| Shorter intervals | Any interval leaves a window, and an idle site pays for it all the time. Not built. |
| A fresh `WatchCopies` with a test write, per status | A list of 1,000 groups would make 2,000 or more calls, each with a full report. Not built. |
| One probe per appliance and one for etcd, shared by all groups and callers | Chosen. |
| A warning for a write that is still running at the deadline | A busy disk takes that long for a sync, and a failover works on it. Not built. |

## The choice

A status waits for a write that began after its request. Callers that arrive during one share the next, and writes begin at least 20 ms apart, so an appliance causes at most 50 per second on each disk and in etcd.
The wait ends after 250 ms, and is skipped while a write is already older than that, so a hung disk delays only the first status. The source site asks for the same through its report exchange.

The recorder of status events, which runs every second for each active group, makes no test writes.

## Cost

24 idle groups, 3 appliances per site, data in memory, on 3 cores of a loaded machine. Medians of 60 requests to one appliance's API, in two alternating runs each:

| Request | Before | After | etcd commits per request |
|---|---|---|---|
| One status, after a pause of 50 ms | 4.5, 4.5 ms | 8.4, 9.5 ms | 1 |
| One status, without a pause | 2.7, 3.9 ms | 19.9, 20.1 ms | 1 |
| The list | 20.6, 21.5 ms | 44.4, 43.0 ms | 6 |

A real disk adds one sync. A site with 1,000 groups was not measured.

At first each test write to etcd was a real one. A model tester measured about 100 revisions per second under continuous polling, each of which woke every appliance's watch.
It is now a transaction whose condition fails: etcd still needs its quorum and its quota for it, but stores nothing. The table is from before that change.

## What remains

Without a quorum that transaction hangs. The recovery site's status then has the warning of its own read, after 1 s. The source site cannot wait that long, so its first status can still be `ok`, and one that follows 1 s later is not.
No test can tell a hung disk from a slow one before a timeout. Such a disk counts as slow for 5 s, during which a failover would wait for it.
A single copy's directory that is deleted is still found by that copy's own check, within 2 s. Its open files serve meanwhile.

## Tests

`test_group_is_never_ok_after_the_loss_of_its_only_copy`, from both sites, and `test_recovery_etcd_over_its_quota_is_critical`.
