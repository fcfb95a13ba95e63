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

One stream still reaches only a third of a 2 GB/s link. The busiest threads are two TLS threads, at 41 and 57% of a core on the shared machine; all of
a stream's batches reach the backup through one connection. Spreading them over several was not tried.

## Eight hosts

At `be7d370` on an idle 32-core machine, three runs: resync 1,520 to 1,590 MB/s and rollback 1,290 MB/s, over a 2 GB/s link. 4 GiB take 2.15 s on that
link, and a rollback's control steps add about 1.2 s (measured at 250 MB/s: 9.8 s against 8.6 s), so it needs 10 GB to reach 80%.

## Wrong measurements

- An early resync figure of 220 MB/s came from a machine with a load average of 50 to 90.
- The initial copy was timed as `cluster up` on full volumes less `cluster up` on empty ones, which gave 355 MB/s over a 300 MB/s link. It is now timed
  from `group create`.
- The resync followed a link cut with a 64 MiB buffer. Half of that per round trip limited one host to 570 MB/s. It now follows a pause.

## The compressible burst

At `9914090`, `bench/run burst` stalled points for 20 s. That was not reproduced at a sixth or a quarter of the scale on 8 idle cores, with the log limits that
have replaced the append throttle. At a sixth, the burst used 5.1 of the 8 cores with a flat profile (wakeups 13%, then copies, LZ4, CRC32C and AES-GCM at
2 to 3% each), so the full burst needs about 30 of 32 cores. A full-scale run at a load average of 50 to 87 had grant timeouts and gaps.
