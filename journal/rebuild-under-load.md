# Rebuilding a copy under load

## Problem

A rebuild suspended trimming at its source, so that the replica stayed still, and the log limit ended after 1 s. A fault run reached
4 times `journal_size` and filled a disk ([fault-check.md](fault-check.md)). A catch-up held appends to three quarters of its rate even
while it was gaining, which stalled a synchronous group for 87 s. A rebuild was not paced, and raised the lag on separate machines
to 6.5 s.

## The snapshot

| Option | Decision |
|---|---|
| Keep the limit, and delay appends | Rejected without building it: a rebuild of terabytes takes hours. |
| Pin the snapshot's point | Rejected without building it: the log after the point must still be kept. |
| The target appends the log and trims it into a partial replica | Rejected without building it: partly written blocks, pins and reverts read replica blocks that have not arrived. |
| Track the blocks that maintenance writes, and send them again | Chosen (131d9c0). It works below trimming, pin merges, repairs and lost-data markers, and needs no rule for any of them. |

Changed blocks go before the scan, while they are in the page cache. The scan keeps a quarter of each message, so it ends under any load.

## Who yields

1. **Appends wait for at most a quarter of the time** (131d9c0): 50 ms at once for a catch-up, 2 s for a hold on the log. It passed every
   test, but a single stream in a closed loop wrote 700 MB/s while the transfer carried 400, and the rebuild did not end in either of two runs of 25 s.
   The guess that the pauses would slow such a load was wrong: the hold ended before the changes were sent.
2. **A doubling budget for both** was written and not run. Between attempts the backlog of a catch-up grows faster than an attempt reduces it,
   once the load is about 1.3 times the transfer.
3. **Kept** (ddce3b4): the hold doubles, since the changed blocks are bounded by the volumes. A catch-up delays nothing while it gains. After
   20 s of losing it gets priority until it ends, with appends at half its rate. For a load above the transfer's rate, the hosts fall
   behind by no more in total than at three quarters, and for half as long. A backup below a quarter of the load never gets priority, and
   loses it after 2 s at that rate. An average over the whole priority would have taken up to a minute to notice (a875ec0).
4. **Losing alone was too narrow a test.** In a fault run a catch-up carried 16 MB/s against a load of 15 MB/s, never lost 64 MiB, and left its group
   degraded for over 180 s. One that has sent less than 1.25 times the load after 45 s now gets priority too.

The transfer yields when commits take over 200 ms, not at a fixed rate, which would have to be set for each disk. It keeps 1.5 times its
stream's appends, so it still gains. A time slice alone would have yielded nothing, because each stream refills a pipeline of 16 MiB in
it; so one message is in flight at a time. The target flushes every 64 MiB, so that other streams' syncs do not wait behind gigabytes.

## Measurements

One stream with a full volume of 2 GiB, `journal_size` 256 MiB, 2 appliances, a 2 ms link and incompressible 64 KiB writes, on 32 vCPUs. The time runs
from the start of an emptied appliance until `degraded` is false, and includes about 1 s of startup.

| Case | 0.2.0 | ddce3b4 and later |
|---|---|---|
| No load, tmpfs, idle machine, alternating | 2.27, 2.37, 1.66 s | 2.42, 2.20, 1.93 s |
| No load, disk, idle machine, one run | 2.36 s | 2.91 s |
| Closed loop at queue depth 16, tmpfs, load average 40 to 50 | 21.7 s (one run) | 15.3, 16.9, 19.2 s |
| Its peak of `journal_bytes` over `journal_size` | 47.9 | 1.20 in each |
| Its replication rate | 587 MB/s | 761, 681, 641 MB/s |

The periodic flush is the likely cost on disk; it was not measured alone. The pacing has been tested in simulated time only: with 300 ms commits, a
rebuild that takes under 3 s takes between 5 and 12 s.

## Other ways past the bound

The `rebuild_under_load` scenario found the first of these.

| Case | Change |
|---|---|
| A stalled backup delayed commits, nothing could be trimmed, and the limits ended after 2 s | A commit stall of up to 20 s does not count. A longer timeout alone failed: it had expired when the stall ended. |
| A new primary had no limit | It starts with a provisional one. |
| A batch above 1/16 of `journal_size` needed only that much room | 1/6, which still fits the slack. That exposed the failed-over writer, which charged each batch as 2 MiB (32c9936). |
| A backup's log is larger than its primary's when it takes over | Left: it exists already, and appends wait until it is trimmed. |
