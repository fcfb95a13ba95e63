# Initial copy, resync, rollback and rebuild

The target is 80% of the slower of link and disk. `docs/performance.md` has the current figures.

## One stream

Eight hosts hid two limits that one large volume shows (`bench/run bulk --cluster hosts=1 --cluster volumes-per-host=1`).

- A resync kept at most 2 MiB unsent, which includes the batch being compressed, and only a commit woke it. The limit is now a quarter of the
  congestion window, and an encoded batch wakes it too.
- A restore held each of its 4 slots through a hash round trip and then a read round trip. It now has 16, of which 4 may hash, so a slow link
  still has no more hash replies queued than before.

Three alternating runs with 2 GiB, `--journal-gb 1` and 2 appliances per site, on an otherwise idle 8-vCPU guest, in MB/s:

| | Before | After |
|---|---|---|
| Initial copy | 311, 529, 543 | 598, 707, 587 |
| Rollback | 421, 418, 419 | 609, 631, 617 |
| Resync | 146, 152, 155 | 187, 165, 160 |

The resync is twice the journal, so it waits for trimming, which writes the replica and the pin of the last offered point for the first time. 87%
of the trimmer's samples were the guest's first touch of tmpfs pages (`post_alloc_hook`). With a journal of the volume's size, on a shared 32-core
machine, it ran at 690 and 743 MB/s.

## Eight hosts

At `be7d370` on an idle 32-core machine, three runs: resync 1,520 to 1,590 MB/s and rollback 1,290 MB/s, over a 2 GB/s link. 4 GiB take 2.15 s on that
link, and a rollback's control steps add about 1.2 s (measured at 250 MB/s: 9.8 s against 8.6 s), so it needs 10 GB to reach 80%.

## Where the time goes at 2 GB/s

The profile is the link's byte counter every 100 or 200 ms, each thread's run time from `schedstat`, and the logs' timestamps, on an idle 32-core
machine. 4 GiB take 2.15 s on the link, so 80% allows 0.54 s for everything else. Before the changes below:

| Transfer | Before the first byte | Ramp | Steady rate | End |
|---|---|---|---|---|
| Initial copy, 8 hosts | 0.45 s: the command, the attachment, the epoch | 0.8 s | The link's | 0.2 s for the point |
| Resync, 8 hosts | 0.1 s | None | The link's for 2.7 GB; then 500 to 2,000 MB/s, with `appends_delayed` | 0.2 s |
| Rollback, 8 hosts | 0.4 s: confirmations and the undo point | 0.2 s | The link's | 0.4 s |
| Initial copy, one volume | 0.7 s | 0.5 s | 1,050 MB/s | 0.1 s |
| Resync, one volume | 0.1 s | None | 1,100 MB/s for 3 GB; then bursts of 256 MiB | |
| Rollback, one volume | 0.6 s | 0.2 s | 1,000 MB/s, with no thread above 25% | |

So 8 hosts fill the link, and miss the target by a fixed time of about a second. One volume has three limits of its own.

| Change | Commit | Gain |
|---|---|---|
| A host's finished step triggers the exchange with the recovery site | `ce570f1` | From a rollback's end at the host to the reply: 400 ms (8 hosts) before, 106 ms (one volume) after |
| A relay opens all connections to a primary at the first large batch | `161cb55` | Each connection that opened on demand had raised the commit latency from 50 to about 170 ms. With the next change, the ramp of an initial copy fell from 0.8 to 0.4 s (8 hosts) and from 0.5 to 0.3 s (one volume). |
| The congestion window grows 4 times per round trip below 50 ms of queueing | `9fa0cd0` | Not measured alone |
| Hash requests have a congestion window instead of 4 slots | `07e0468` | Rollback of one volume: from 790 to 1,384 MB/s, with the link full. 4 slices of 16 MiB per 65 ms had been the limit. |
| A busy stream uses two connections to its backup | `bfb8751`, reverted | Initial copy of one volume: 889 against 866 MB/s, one run each |

In alternating runs with 8 hosts, 0.2.0 and these changes gave 1,200 and 1,232 MB/s for the initial copy, 1,415 and 1,389 for the resync, and 1,218 and
1,359 for the rollback. So only the rollback's gain exceeds the noise. Three runs of the changes reach 61 to 62%, 69 to 76%
and 68% of the link.

What remains:

- **A stream's log is written by one thread.** In the initial copy of one volume, the backup's writer runs for 4.0 of the 4.3 s, and so does the
  primary's TLS thread towards it in some runs. One thread writes a new tmpfs file at 1,210 to 1,820 MB/s on this machine, so the steady 1,050 MB/s is 58 to 87% of the disk.
  That is why the second connection did not help. Allocating the next segment on another thread would only help on tmpfs, and was not built.
- **A resync larger than the journal waits for trimming,** which has one thread per stream, and here first copies every old block to the pin of the last
  offered point. Those threads are the busiest of the run: 5.6 of 6.3 s with one volume.
- **The first batch through each relay opens a connection,** so a new deployment's first 0.3 s run at about 100 MB/s. Opening every connection at
  start was not built: it would leave idle connections in the count by which I/O threads are assigned.
- **A rollback's control steps** are about 15 round trips. An idle source site also learns of the command up to 250 ms late.

## Dropped trims

The simulation found resyncs that never ended: a dropped trim of 100 MB was read back in pieces of 1/16 of a 128 KiB buffer, more slowly than the load
dropped the next one. After a read of only zeros, the resync now looks for the end of the zeros in the following dirty run, skipping holes, and
sends one record (`ac20b68`). Holes alone would not have covered block devices.

## Wrong measurements

- An early resync figure of 220 MB/s came from a machine with a load average of 50 to 90.
- The initial copy was timed as `cluster up` on full volumes less `cluster up` on empty ones, which gave 355 MB/s over a 300 MB/s link. It is now timed
  from `group create`.
- On an 8-vCPU guest that returns free memory to its host, a new tmpfs file is written at 210 MB/s, which hides every other limit.
- The resync followed a link cut with a 64 MiB buffer. Half of that per round trip limited one host to 570 MB/s. It now follows a pause.

## The compressible burst

At `9914090`, `bench/run burst` stalled points for 20 s. That was not reproduced at a sixth or a quarter of the scale on 8 idle cores, with the log limits that
have replaced the append throttle. At a sixth, the burst used 5.1 of the 8 cores with a flat profile (wakeups 13%, then copies, LZ4, CRC32C and AES-GCM at
2 to 3% each), so the full burst needs about 30 of 32 cores. A full-scale run at a load average of 50 to 87 had grant timeouts and gaps.

## Cold volumes and scattered blocks

`bench/run cold-bulk --cluster volume-size=4294967296 --journal-gb 8`, alternating with 0.5.0, on one virtual disk that other work shared, at a load average of 30 to 58. Seconds:

| Operation | 0.5.0 | Now | Change |
|---|---|---|---|
| A plain read | 1.5, 1.6, 1.7 | 1.2, 1.7, 2.5 | |
| Initial copy | 6.5, 9.9, 11.6 | 8.2, 14.2, 19.8 | Aligned buffers save a copy |
| `verify` | 6.5, 8.0, 8.8 | 8.3, 11.9, 26.7 | It reads the volume [once](bugs/verify_reads_volume_twice.md) |
| `verify --unpaced` | | 5.2, 7.9, 6.9 | 32 slices at a time |
| The same, with the copies in the page cache | | 2.6, 3.2 | |
| Resync of 256 MiB in 8 KiB blocks | 3.0, 2.5, 2.0 | 1.5, 1.5, 2.8 | A read's extents are prefetched together |
| Their rollback | 4.1, 5.2, 6.2 | 3.7, 5.3, 8.6 | Slices of 512 extents; one sync for a reply's marks |

With both copies on the volume's disk, `verify` reads three times the volume, so a third of a plain read is its limit; it reached 0.21 to 0.37. With only the volume on that disk, it reached
0.63 and 0.80. The rollback shows no gain.

The initial copy and the paced `verify` were slower in every pair. A second series with 1.5 GiB, at a load average of 18 to 36, gave a median of 4.7 s for the initial copy with 0.5.0,
6.3 s just before these changes and 5.0 s with them, and for `verify` 3.9, 5.4 and 4.5 s. So these changes are not the cause, and a smaller slowdown since 0.5.0 is neither
excluded nor explained.

XXH3 through the library's CPU dispatch hashes cached 4 KiB blocks at 57 instead of 13 GB/s, with the same values.
