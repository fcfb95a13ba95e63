# The independent fault check

The harness was written from the promises and the command-line contract, by a model that had written none of the product.
`docs/promises.md` has the checks and the final results.

## Decisions

- **One client machine.** Histories from several machines would need a bound on clock skew, and the runs make clocks jump.
  So one machine runs every load and reaches the NBD sockets through socat. That adds a network hop between a write's
  acknowledgement and the issue of its dependent write, so a misordering shorter than that hop goes unseen there. The runs on
  one machine and the simulation have no such hop.
- **The lag flag is checked against images, not against `lag_seconds`.** A sample with `lagging: false` is a claim about
  writes, and the next image of `latest` must honour it.
- **A new history after each rollback, failover and healing check.** The first two drop acknowledged writes, so the checked
  result is copied to files and becomes the next history's initial content. A check reads its whole history, so this also
  keeps checks short.
- **A model of the write cache.** After a power loss an asynchronous volume may lack acknowledged writes. The first harness
  could not tell that from a bug, and skipped the checks of order and completeness for such groups, which are the default.
  The history now records flushes, FUA and disconnections. An unflushed write may be absent only from cuts after its
  connection's last answered request. The time at which the load notices a disconnection would be wrong as that bound: after a
  silent power loss, the host can restart and offer points earlier. The load cannot tell a power loss from SIGKILL, so one
  group keeps `write_through` and the strict rule.
- **Zeros are explained, not attributed.** A zero sector names no write. Attributing it to the likeliest trim would report
  torn writes where two trims overlap. Instead an absent write excludes the instants from its acknowledgement to the earliest
  trim that could hide it, and the checker looks for the latest instant that no write excludes. The write cache uses the same
  intervals.
- **Disks are replaced, and bytes flipped, only while no copy is missing.** Otherwise the fault could destroy the last copy,
  which no promise covers. On loaded machines this guard skips many replacements.
- **The size bound is enforced only during healing.** It lapses by design while a fault stops trimming, and a client cannot
  tell which faults do. The rebuilds and catch-ups that outlast the faults are what matters, and 0.2.0 fails the check there.
- **Bursts come from a second client.** The splitter starts a reader thread at 1,000 writes in 20 ms on one connection. A steady
  load of that rate would turn the small journal over faster than images can be checked. Sampling `/proc` showed 38 reader
  threads in three local runs of 13 minutes.
- **The load keeps running through a failover.** The first version stopped it first. Its drain took 30 s in synchronous mode,
  so the partition had healed before the failover began, and the split-brain case was not tested.

## Findings of the first round

No run found a violation of P1 to P5. The first run on separate machines (18 minutes, 13.2 million writes, 2,053 images) showed
these limits of availability, of which the first two were then fixed:

- An appliance that the admin client reached, but that was cut off from its site's etcd quorum, received and failed every
  retry, although two healthy appliances existed.
- While two recovery appliances were cut off from each other, a group with history reported `initializing` for 9 s.
- A partial partition can stop the points for as long as it lasts: for example, when the sequencer's machine reaches the
  hosts but not its own site, or when relays cannot reach a primary copy that its own site still reaches. The group was
  flagged as lagging. Both cases were fixed later: an appliance without etcd refuses to list coordinators, and loses its
  groups to peers that have etcd (scenario `isolated_coordinator`), and a recovery appliance without the link loses its
  roles to peers that have it (`partial_link`).
- With the recovery disks near saturation, backups left the in-sync set for a second or two without an injected fault.

The harness itself had three faults. Their fixes came after the runs that showed them, and the last two have not been run on
separate machines since:

- A load that was stopped while it connected failed, and that was reported as a violation.
- The final run reported one violation: a test image's point was refused as trimmed. The image had been revoked for a full disk
  0.26 s earlier, just after the harness had checked for that. It now checks after the refusal.
- The injector did not restart a splitter that was still draining after SIGTERM. It stayed down for 76 s, which explains the
  final run's longest gap, and delayed that group's last failover until the source site was back.

## Findings of the second round

The load grew from 3 groups at 5,000 operations/s to 5 groups at 39,000 in total, near the limit of the recovery disks. It
gained flushes, zeros, mode changes and a single-host group. A run of 19 minutes on the released code (37.8 million writes, 1,588
images) found no violation. A run of 13 minutes on `2e5d0ef` found two wrong answers, in code that the release also had:

| Finding | Cause | Fix |
|---|---|---|
| For the 8 s of a partition, `image list` omitted open images, and `point list` listed trimmed points. | A coordinator that was cut off from its site, but not from the client, answered reads from its old state. | `f701705` |
| 2 of 74,600 reads of production volumes returned a torn sector. | After a power loss the cache was cold. A read on a worker thread overlapped a later write of the same page. The runs on one machine use tmpfs, where every small read is inline. | `6755e01` |

No image was wrong in either case. The torn read appeared once more in the next run, and in no run after its fix.

A run on `dfca2b9` stalled without a wrong answer: 100 s after the last fault, no group had offered a point for 45 s, and all five
healing checks timed out, although new faults had begun by then. A race in the injector had kept one appliance down for 55 s, so its
copies moved to the other two. Open test images kept them from moving back. When one of those two restarted, its catch-ups
were dropped repeatedly for not becoming current within 3 s. Rebuilds suspend trimming, so the journals grew to 3.6 times their
size and filled the third appliance's disk. `ce981c9` keeps a joining backup that replies, limits concurrent rebuilds and
rebalances with open images. A replay with the same load kept points flowing in most groups, but four of five healed only
about 160 s after the last fault, the fifth was still catching up when the replay ended, and journals reached 4 times their size.

A run of 17 minutes on `22c2831` (38.1 million writes, 2,723 images, no failover) found no violation, and was ended for the
final run on `aaa486b`. That found none either, but had 27 minutes of faults instead of the intended 30.

Two limits of availability remain when the load is near the speed of the recovery disks:

- A backup that catches up holds appends to three quarters of its rate. The busiest asynchronous group then overflowed its
  buffers repeatedly and offered no point for up to 137 s (in the final run), although its primaries were healthy. A synchronous group ran at about
  a fifth of its load for 70 s, so its open-loop clients saw a latency of 52 s (87.5 s in the final run). With the link also cut for 12 s in about every
  35 s, gaps reached 156 s.
- A rebuild lifts the journal's size bound, so the disks need room for several times `journal_size`.

Mistakes of the check itself:

- The first run had five journals of 1 GiB on disks of 8 GiB, which filled without an injected fault.
- The injector looked for a process after signalling it. Its descriptors had left `/proc` by then, so the restart met the old
  listening socket and failed. It now opens a pidfd first.
- The first count of lost unflushed writes was taken at healing checks, and was always 0 because the load had overwritten them.
  It is now taken for every image.
- Faults resumed on a fixed schedule, so they could overlap a healing check. They now resume when every group has passed it.

## Findings of the third round

The load and the faults stayed the same, apart from the bursts. The guests' disks write 200 to 300 MB/s, and the load takes most of
that, so every rebuild competes with it.

| Commit | Run | Result |
|---|---|---|
| 0.2.0 | 4 minutes of faults, then a healing check | The new check of the size bound failed in all 5 groups. Journals reached 4.3 times their size, and a disk filled. |
| `ca8a3b8` | 2 minutes, a healing check, then 8 minutes | No violation. One group's points advanced by 0.14 s per second for 35 s, without a fault. The inferred cause, a congestion window that did not regrow while a shared disk kept the delay above 200 ms, was changed in `e2fb986`. |
| `806dfd6` | 7 minutes, with a rollback and two failovers | No violation |
| `edc21c4` | 3 minutes, then a healing check | **One group was still degraded after 180 s.** Its catch-up received 16 MB/s against 15 MB/s of load, and only one that fell behind got priority. Fixed in `26e12a2`. Another group had a gap of 169 s, and the synchronous one a stall of 98 s. |
| `fcc14f8` | 27.5 minutes, with healing checks after 2.7 and at the end | **The last healing check failed in all 5 groups.** Not fixed; see below. |
| `fcc14f8` | 4.6 minutes, ending with the loss of the source site | No violation |

Both of those healing checks followed the schedule that had failed on `edc21c4`. The first time, the disk was not replaced, because a
copy was missing at each attempt, and the groups healed within 142 s. The second time it was replaced, and a kill also lengthened a
partition to 36 s, past the 30 s after which copies are reassigned. The appliance returned 0.4 s after that, deleted its copies, and
idled while the other two were saturated. So `26e12a2` has not been shown to pass the schedule that it was written for.

Two changes suggest themselves, and neither was tried: undo a reassignment whose appliance returns before the new copy is in sync, and
let a missing copy be rebuilt on the least loaded appliance instead of waiting for all rebuilds before any move.

A failed healing check ends the harness, so the intended single run of 31 minutes became two, and the loads of the first run's last
6 minutes were not counted. The check after the second run's failback was easy, because the failover had paused the load.

Near the disks' limit, backups still leave the in-sync set without a fault, because they acknowledge nothing for 3 s: 11 times in one
minute on `ca8a3b8`. They return within seconds. The cause was not traced.

Rereading the documents found one more loss of data under default settings. A rollback waited only 15 s for its undo point, and then
overwrote writes that existed only on production, although its question promised that it could be undone. Since `57c2983` it waits for
the resync, and the harness requires every undo bookmark to be complete.

The harness missed one signal, which the kernel had delivered to another thread than the one that waited for it.

## The code against the specifications

The first reading found one mismatch, and a second one, beside the text of NBD's `doc/proto.md`, another.

| Area | Read | Result |
|---|---|---|
| NBD | Negotiation, STARTTLS, flags, error numbers, block sizes, block status, structured errors, FLUSH across connections, `NBD_CMD_DISC` | The specification requires TLS 1.2, and the server accepted only 1.3. Fixed in `e808afb`. |
| etcd | Linearizable reads and empty transactions, transactions with an unknown outcome, omitted JSON defaults, watches across compaction and leader loss | No mismatch |
| TLS | Verification of peers, key updates, `close_notify`, the AES-GCM provider's nonce and tag handling | No mismatch |
| `fsync` | Directory syncs, replacement by rename, a sync at reopening, failed syncs, the syncs of extents | One mismatch, below |
| io_uring | Not used: see `speed.md` | |

A server that requires TLS refuses a client without fixed newstyle negotiation, where the specification would have it serve
plaintext. That is deliberate.

`sync_file_range` promises no durability. FUA relies on the `msync` after it to commit the whole file's metadata and flush the
device's cache, which holds for ext4, XFS and block devices but is in no manual page. Other file systems use `fdatasync`. The
runs with `--volatile-cache` check it on ext4, for the loss of the page cache but not of a device's cache.

After a failed `fdatasync`, Linux marks the unwritten pages clean and keeps them. The journal rewrites such frames, but a
restarted splitter would have compared the cached data with the recovery site's and found no difference, until eviction changed
the volume. `File::sync` now drops the file's cached pages on failure. No test covers this: it needs a failing block device.

## The check of version 0.3.0

These runs checked commit `fcc14f8`. None found a wrong image, a wrong read or a lost write. **One healing check failed**, as
[described below](#the-failed-healing-check). The [upgrade check](../docs/promises.md#upgrades) from 0.2.0 passed all 8 cases.

The separate machines were 12 virtual machines with 40 ms between the sites: 4 for the hosts, 3 for each site's appliances and
2 for the clients. Five groups with journals of 512 MiB ran side by side, at a load near the limit of the three recovery disks.

| Run | Time with faults | Faults | Workflows of each group | Result |
|---|---|---|---|---|
| Separate machines, first | 27.5 of 35 minutes | 324 | 2 rollbacks; 2 failovers with failback, planned and with the source site cut off | The third healing check failed, which ended the run |
| Separate machines, second, on a new deployment | 4.6 of 6 minutes | 36 | At the end: power loss of the source site, failover, failback and a healing check | Passed |
| One machine, three side by side on 8 cores, `--duration 20m` | 20 minutes each | 280, 272, 259 | 10 rollbacks; 10 failovers with failback | Passed |

Pairs of figures are from the first and the second run. The first run's writes and stalls omit its last 6 minutes, and every count of
writes omits the bursts, which added 3.4 million in all.

| Group | Operations/s | Writes | Images | Longest stall, s | Longest gap, s |
|---|---|---|---|---|---|
| 4 hosts, asynchronous, `write_through` | 8,000 | 11,944,564; 2,006,833 | 690; 174 | 11.7; 1.0 | 157.0; 17.3 |
| 4 hosts, synchronous | 8,000 | 11,576,375; 1,999,984 | 793; 187 | 60.1; 21.8 | 38.6; 12.1 |
| 4 hosts, asynchronous, `--volatile-cache` | 12,000 | 18,151,910; 3,017,844 | 768; 163 | 12.1; 8.2 | 159.4; 12.5 |
| 4 hosts with `spill_size`, `--volatile-cache`, 282 mode changes | 8,000 | 11,914,177; 1,990,153 | 899; 187 | 39.7; 14.2 | 101.0; 13.4 |
| 1 host, `--volatile-cache`, 377 mode changes | 3,000 | 4,631,328; 806,558 | 1,539; 187 | 18.0; 7.9 | 18.7; 12.5 |
| One machine, asynchronous | 2,000 | 2,381,366 | 2,338 | 12.4 | 15.4 |
| One machine, synchronous | 2,000 | 2,347,331 | 2,095 | 14.3 | 14.0 |
| One machine, 266 mode changes | 2,000 | 2,341,995 | 2,177 | 12.6 | 14.2 |

The 360 faults on separate machines were 36 power losses, 43 partitions (24 of them one-way), 5 periods of packet loss, 14 slow disks,
207 signals, 24 clock jumps, 27 full disks and 4 replaced disks with their etcd members, two at each site.

A **stall** is an acknowledged write's latency from its scheduled time, and a **gap** is a time without a new point. Both
include the fault itself, such as a suspended host. The longest gaps outlasted the faults: hosts kept overflowing their buffers while
catch-ups shared the recovery disks with the load, and the second healing check took up to 142 s.

From 15 s after the last fault, the journal of a degraded group peaked at 1.20 times `journal_size`. While faults were in force, which
can [stop trimming](../docs/internals/control-plane.md#the-size-bound), journals reached 3.0 times.

### The failed healing check

One recovery appliance was unreachable for 36 s, so its copies were reassigned to the other two, 0.4 s before it returned. No copy
moved back while another was missing. It therefore stayed idle, while the other two disks, at about 330 MB/s each,
could not carry the load and the rebuilds. After 180 s none of the five groups had become healthy, and status said so. Within 47 s of the
end of the load all were healthy, and `verify` passed.

## The check of version 0.4.0

One run of `9587edd` had 30 minutes of overlapping faults. It ended with a power loss of the source site, a failover, a failback
and a healing check. **It found no violation**, and every restart of a splitter or an appliance matches an injected fault.

The 12 virtual machines had 40 ms between the sites: 4 for the hosts, 3 for each site's appliances and 2 for the clients. Each of
four groups had 4 hosts, 8 sparse volumes of 128 GiB, a journal of 512 MiB and the default thinning. The recovery disks had 8 GiB.

| Group | Operations/s | Writes | Image checks | Reconnections | Rollbacks | Failovers with failback | Longest stall, s | Longest gap, s |
|---|---|---|---|---|---|---|---|---|
| Asynchronous, `--volatile-cache` | 12,000 | 11,152,900 | 209 | 743 | 0 | 6 | 12.0 | 56.3 |
| Synchronous | 8,000 | 7,514,114 | 261 | 1,056 | 3 | 5 | 53.9 | 27.3 |
| 118 mode changes, `--volatile-cache` | 8,000 | 8,032,749 | 256 | 900 | 1 | 6 | 37.4 | 24.9 |
| Asynchronous, `write_through` | 11,000 | 11,577,629 | 282 | 1,115 | 3 | 4 | 16.6 | 39.8 |

The 430 faults were 21 power losses of one machine and one of each site, 28 partitions (11 of them one-way), 14 slow disks, 284 signals,
43 clock jumps, 32 full disks, 5 replaced disks with their etcd members, and 3 minutes of 1% loss at MTU 1500 between the sites.
While faults were in force, journals reached 2.4 times `journal_size`.

| Limit of the run | Detail |
|---|---|
| Small working set | The load and the image checks used the first 32 MiB of each volume. |
| Pauses of the load | A group's production load stops during its own workflows. The writes average about 55% of the nominal rates. |
| Late healing check | It began 1 to 2 minutes after the source site had returned, with no load in between. So the run does not show how fast a loaded site heals. |
| Forwarded NBD | No fault cut off the clients, and reconnecting clients waited 0.5 s after each close. |

Two shorter runs came first, without partitions:

| Commit | Finding | Result |
|---|---|---|
| `e8ca4fc` | The recovery disks filled during catch-ups without an injected fault, because kept points left too little space. Test images were revoked, and the harness did not repeat one of its checks after that. | `a3fc2b5` leaves more space; `1b09baa` repeats the check. |
| `1b09baa` | None in 4 minutes of faults, mostly at MTU 1500. Each group also refused an old host disk. | |

A shorter repeat on the final source, `95ad185`, **found no violation**: 73 faults in 5.5 minutes, 8,057,859 writes, 248 image checks,
2 rollbacks, 6 failovers with failback, and all healing checks. One of the four groups failed over only after the source site had
returned. The 30-minute run was not repeated on this commit.

**Open:** in the 30-minute run and in the repeat, one recovery disk filled once without an injected fill. In the former, the recovery
site's etcd was unavailable at the time, and test images were revoked. No write was lost. `a3fc2b5` has not removed this failure.

## Closing the gaps of that check

| Gap | Change | Evidence that it can fail |
|---|---|---|
| Only the first 32 MiB of a volume were used | 128 extents of 1 MiB are spread over it. A full check reads them in four parts, each repeated alone after a fault, and requires one instant for all. | A test mixes parts from two instants. |
| One healthy status counted as healed | Both sites must stay healthy for 10 s at 80% of the load's rate, and a new bookmark is read in full. The check can run between rounds of faults without pausing the load. | Tests falsify the status and the rate. |
| An unanswered write could take effect at any time | It must precede the writes of later connections, in images and in reads. After a restore, the next history's initial copy is itself checked. | With a suspended primary and a reconnection every 0.2 s, 0.3.0 returned stale reads in 1 of 3 trials, and `a410f7f` in none. |
| Full disks and ended daemons were found by reading logs | A monitor on each machine reports those that no injected fault explains. | Tests fill a disk and kill a process, with and without the injector. |
| One group never rolled back | Signals replace the random choice of workflows, and a check that never ran fails the run. | The trial below reported its omitted workflows. |

The first attempt had 256 MiB per volume, 22,000 operations/s in three groups, and checks that read 32 MiB of each volume every second.
On five recovery machines it removed copies from the in-sync set without any fault, and one full read took over 80 s. Images are read from
disk at random addresses, and those disks were up to 85% busy. The repeated checks now read 4 MiB of each volume, every 6 s.

A trial of `a410f7f` at 18,000 operations/s then ran for 8.5 minutes, with faults for 200 s. It checked 6.9 million writes and 863 images
without finding a wrong one. The groups were healthy within 12 s of the start of the healing check, and the recovery disks peaked at 64 to 79%.

## The check of the final source

### Findings before the runs

The product's commits after `a410f7f` were read as they landed, apart from most of `src/io`, the command line and headers. So were the
journal's log, trimming and compaction, and the replication and exports of `src/recovery`.

| Finding | Found by | Result |
|---|---|---|
| One evicted page of the log of deferred writes discarded all of it at the next start, and made the clients read-only | Reading, then reproduced | `fbd2348` |
| Two splitters with one name and runtime directory could replay each other's deferred writes | Reading | `fbd2348` |
| A group could not leave synchronous mode during a partial rollback, so a link cut blocked its other volumes | Reading | `8b20c76` |
| A transfer to a slow appliance could exclude another rebuild indefinitely | Reading | `af2350d` |
| A client that exited during its handshake prevented every later rollback | The harness on one machine, seed 4102 | `bcf6e5c` |

A random script with an exact model used the command line and NBD: kills, suspensions, empty and old disks, small limits, and faults during
workflows. 190 runs of about 25 steps passed, 19 of them across an upgrade from 0.3.0. Six more ended at a mistake of the script, which repeated
a finished failback.

### Runs on separate machines

Fifteen virtual machines had 40 ms between the sites: 4 with 12 splitters, 3 source appliances, 5 recovery appliances with disks of
8 GiB, and 3 clients. Each of three groups had 8 sparse volumes of 256 GiB, a journal of 512 MiB and the default thinning.

| Commit | Run | Result |
|---|---|---|
| `fbd2348` | 3.5 minutes of faults, the loss of the source site and old host disks: 7.6 million writes, 1,078 images | No violation, apart from the workflows that it omitted |
| `fbd2348` | 1% loss at MTU 1500: 1.8 million writes, 350 images | Passed |
| `246314c` | 15 minutes of faults, ended for a fix | **Two faults**, below. No wrong image or lost write. |
| `0427128` | 1% loss at MTU 1500 for 6 minutes, at 12,000 operations/s: 55 faults, 3,014,943 writes, 711 images, a rollback, 2 failovers with failback | Passed |

**Commits stalled without a fault.** On `246314c`, 13 backups left the in-sync set in about 2 minutes, each after a stall of 3 s. The stalls matched
the kernel's `PruneCalled` counter on the two machines that had 12 of them. A fixed `SO_RCVBUF` had been added shortly before, and `0427128` removed it.
The loss run had no such removal. The harness did not flag this, because it permits any stall before a healing check.

**Open: a recovery disk reached 97%**, past its reserve of 5%. An appliance returned from an isolation of 36 s as a coordinator. Another had
been suspended for 4 s, but counted as down for 36 s, because the downtime includes the observer's own isolation. Three of its copies were
reassigned to the returning appliance, which was 89% full, since a replacement is chosen without regard to free space. The disk did not fill,
and no image was revoked. Both causes are still in `0427128`.

### The run of 30 minutes

`0427128` ran under 30 minutes of overlapping faults without a pause. A healing check under load followed, then a power loss of the source
site with failover and failback, a second healing check, and an old host disk in each group. **It found no violation.**

| Group | Operations/s | Writes | Image checks | Rollbacks | Failovers with failback | Longest stall, s | Longest gap, s | Longest healing, s |
|---|---|---|---|---|---|---|---|---|
| Asynchronous, `--volatile-cache` | 8,000 | 10,089,532 | 793 | 2 | 5 | 16.0 | 57.0 | 0.0 |
| Synchronous | 5,000 | 6,346,089 | 943 | 2 | 5 | 42.0 | 28.6 | 0.0 |
| 226 mode changes, `--volatile-cache` | 5,000 | 6,855,558 | 994 | 2 | 5 | 34.5 | 47.4 | 3.9 |

The 474 faults were 15 power losses of one machine and 4 of the recovery site, 44 partitions (16 of them one-way), 11 slow disks, 303 signals,
52 clock jumps, 39 full disks and 6 replaced disks. Journals reached 2.5 times `journal_size`, and the recovery disks 92%.

| Limit of the run | Detail |
|---|---|
| Load | It was 12% of the reference rate, on 128 MiB of each volume, and a group's load stops during its workflows. |
| `--volatile-cache` | It excuses an unflushed write after any disconnection and at the end of a history. So it cannot show that a killed splitter keeps such writes, and `images_with_lost_unflushed_writes` rises without any loss. The last loss run and two runs on one machine did not use it. |
| Power loss | It drops the disk's cache, but keeps the boot identifier and `runtime_directory`. |
| Clients | No fault cut them off, and they reached NBD through forwarders. Kernel devices, partial rollbacks and failovers without a host were not part of it. |

## Two failures of the short run with an archive

**The archive's directory was absent at an export.** The harness was wrong: `suspend_faults` withheld only nodes, and the archive's faults reserve none.
So `unmount_archive` could run during a healing check. It is now suspended too.

**An etcd member ended without a fault**, once, 13 to 24 s after the loss of its site's etcd. Its log was not saved, and the cause is unknown.
One cluster with 32 such losses and 192 kills of appliances did not reproduce it. The violation now includes the end of the node's log.
