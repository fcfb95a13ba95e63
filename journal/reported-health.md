# Health from positive evidence

## Problem

In 0.3.0, `group check` and the dashboard said OK in four situations in which they should not have.

| Situation | Why nothing was reported |
|---|---|
| The recovery etcd had no quorum | Replication needs no etcd, and appliances confirm each other's mirrors so that status stays available |
| That etcd was over its quota | It still answers linearizable reads, which were the only probe |
| A copy's directory was deleted | Appends and reads continue on the open descriptors |
| A host's writes failed with ENOSPC | Each failure opened a gap that a resync closed within milliseconds |

Health was the absence of `reasons`, so a fault that nobody had written a reason for counted as healthy. The rule also
existed three times: in `group check`, in the dashboard and in the alert rules.

## Why the old checks missed it

- The fault tests asserted that replication and status *survive* an etcd outage. None compared the verdict with the outcome
  of a failover at that moment.
- Disks were emptied only while their appliance was stopped.
- The simulation injects host write errors, but its oracles compare images, and those were right.
- Each browser test ran one operation against a responsive appliance, and looked for one expected sentence. None opened a
  second dialog, delayed a reply or compared a result with the API's.
- Unit tests of the parsers listed accepted and malformed spellings, but no well-formed spelling with two meanings.
- `required_journal_size_bytes` had only a lower bound in its test. It divided the whole log, resync data included, by the
  offered window, which is milliseconds long just after a resync.

## Decision

`compute_health` is the only verdict, and `ok` needs `failover_ready`, which is set only from recent evidence of each
precondition of a failover. A report that is old or absent gives null, never true.

| Evidence about etcd | Outcome |
|---|---|
| A linearizable read | Misses the quota |
| Its alarm and status endpoints | Not built: they list known causes only, and the simulated store lacks them |
| A write for each status request | Not built: each source coordinator asks up to 20 times a second |
| A write by each appliance every 3 s | Chosen: under 3 writes a second for 8 appliances, for any number of groups |

A copy with deleted files is marked as damaged, not closed. Closing would free the open files, which may hold the last
readable data. A damaged copy is rebuilt once another one is intact. The check covers the state file and the manifest; it
does not notice the deletion of a single segment.

The first version took a primary's report for evidence, but reports come from memory. With the only copy's disk hung, `failover_ready`
stayed true. Three related states had the same result: a disk that fails writes while nothing appends, appends that fail while
reopening the copy succeeds, and a primary that alone has lost etcd and so never learns of the new generation. Each primary now reports
whether it can append and reach etcd. An append per stream as the probe would cost 1,000 idle groups thousands of syncs, so one
`DiskProbe` per appliance syncs a block every 2 s. A failed probe is a storage fault, so a healthy backup takes over.

A host's failed request cannot be cleared by the next success, because a full disk still accepts overwrites. It stays for
15 minutes, or until the same extent is written.

The journal size estimate now divides the log by its whole duration, gaps included. While the log holds a resync, the hosts'
own write rate bounds it. One run of each version resynced 256 MiB through a 64 MiB journal under 200 writes/s, about
136 GiB a day, and sampled the status for 10 s. The highest estimate was 17,298 GiB with 0.3.0, and 126 GiB afterwards.
