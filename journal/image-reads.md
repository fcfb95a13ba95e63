# Sequential reads of old images

## Problem

Read directly from the journal, one 1 MiB request at a time, a cold image in the middle of the log reached a tenth to a quarter of the
replica's speed, against a target of half. An image of deltas reached a tenth even when cached.

## Through NBD

Users read through NBD, where the transport costs more than the journal and clients keep many requests in flight, each of which is its own
job. `bench/run image-reads` shows that with nbdcopy's defaults every image is read about as fast as the replica; `docs/performance.md` has
the figures.

## Options

`tidemark-journal-bench scale --scratch /var/tmp --size 4GB`, cold / cached MB/s, on a shared machine with a load average of 65 to 100.

| Design | Replica | Old (1% from the log) | Middle (20%) | Newest (30%) |
|---|---|---|---|---|
| One thread (`f78626b`), two runs | 5,565 / 11,209; 6,747 / 8,653 | 2,389 / 11,148; 1,963 / 10,648 | 1,031 / 3,165; 830 / 2,699 | 787 / 2,759; 616 / 2,276 |
| Parallel decoding, and prefetching a segment that is missed often (`9eb159a`), one run | 5,102 / 7,376 | 2,534 / 10,255 | 255 / 3,273 | 281 / 1,683 |

- **Prefetching lost, and was removed.** It read a whole segment once the misses in it were estimated to have cost as much. The estimate
  assumed the replica's sequential speed, but the middle image then prefetched gigabytes of superseded records and of other volumes.
- **Parallel decoding was kept**: a read with more than 16 records, or 4 deltas, is divided among idle workers. It can gain only with idle
  cores, and the shared machine had none: the PostgreSQL image was read at 504, 409 and 511 MB/s, against 475 to 642 before. Its gain on an idle machine is not measured.

The records of random writes are scattered in the log, so a cold read of them is random I/O, and the misses of one request are already
issued together. Only rewriting the log in volume order would change that.

## A wrong guess

Three runs showed the cold replica at 300 to 600 MB/s, and I suspected the new table reads. The cause was the benchmark's move to a worker
thread: with `SCHED_BATCH` on a saturated machine, it waits for a time slice after each disk read. The row above is from a run under
`chrt --other`. An appliance's reads pay the same price when its CPUs are saturated.

## Random reads through NBD

The p99 of 26 ms on separate machines was attributed to two round trips through their tunnels. To check that, `bench/run image-reads` now
also reads at random on one machine, with the same path through the primary and its backup: the cold p99 is 0.7 ms at every depth.

## `qemu-img convert` of scattered blocks

`qemu-img` asks for one extent per request, in two passes: five requests per scattered block. Each costs an appliance a view
confirmation, and a splitter a worker thread. A cached listing would be wrong once another connection writes. The protocol lets
a server report a hole as data, so with `REQ_ONE` holes of up to 256 KiB are; `qemu-img` finds the zeros itself, and its output stays sparse.

Seconds for 4 KiB blocks at random offsets, on a local cluster with a load average of 45 to 85. Each row's runs alternated.

| Volume, blocks | Version | Test image | Production volume | nbdkit |
|---|---|---|---|---|
| 1 GiB, 20,000 | Exact extents | 43, 35, 38 | 13, 7.9, 15 | 4.4, 5.8, 7.9 |
| The same | Short holes merged | 3.4, 3.2, 4.0 | 5.5, 2.8, 5.0 | 5.7, 6.9, 6.4 |
| 64 GiB, 5,000 | Merged for the image | 11, 11, 14 | 5.3, 5.7, 5.0 | 1.7, 2.0, 1.7 |

Blocks that are megabytes apart gain nothing, and still take three to eight times as long as with nbdkit.
