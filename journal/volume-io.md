# Production volumes on a disk

With FUA log writes on a disk, FUA writes took seconds. All figures are from `bench/run disk --data-directory /var/tmp --journal-gb 2
--memory-gb 5` on an otherwise idle 8-vCPU guest. Its one virtio disk has ext4 without a journal, and holds 4 GiB of volumes, two replicas and
two logs.

## Options

| Design | Commit |
|---|---|
| Buffered writes; FUA and each checkpoint call `fdatasync` | `764a7f0` |
| **Buffered writes; FUA and checkpoints sync only their extents** | Current |
| Every aligned write with `O_DIRECT` in a job; FUA as above | `318db74`, reverted |
| `RWF_DSYNC` per FUA write | Not built: it moves the write to a job, and writes do not share a device flush |
| Early writeback with `sync_file_range` | Not built: an extent sync no longer depends on the volume's other dirty pages |

The extent sync has its own file descriptor, because Linux reports a writeback error once per descriptor: with a shared one, a
concurrent `fdatasync` could consume the error of a FUA write's page.

## Results

Searches. The last two lines are one change apart; the builds of the others also differ in unrelated commits.

| Design | Sustained writes/s | With FUA logs | Log write p99 at 15,000 offered, with FUA |
|---|---|---|---|
| `fdatasync` | 22,500 | 11,900 | 5.0 s |
| `fdatasync`, disk idle before each trial | 22,500 | 12,700 | 3.0 s |
| Extent sync, disk idle before each trial | 33,750 and 33,750 | 13,600 and 14,500 | 0.47 and 1.0 s |
| Extent sync | 33,750 | 13,100 | 1.2 s |
| Direct I/O | 18,750 | 18,750 | 39 ms |

Three alternating runs at `--rate 18000 --duration 10`, in milliseconds. Trimming is cheaper here than in a search, because the log still holds the
sequential fill.

| Design | Write p50 | Write p99 | With FUA: log write p50 | Log write p99 |
|---|---|---|---|---|
| `fdatasync` | 0.68, 0.47, 0.55 | 3.9, 3.3, 4.1 | 3.8, 1.8, 2.2 | 132, 70, 123 |
| Extent sync | 0.82, 0.65, 0.51 | 5.9, 4.2, 3.7 | 3.9, 2.3, 2.3 | 103, 68, 63 |
| Direct I/O | 2.1, 2.8, 2.4 | 36, 40, 39 | 2.6, 4.6, 4.8 | 51, 89, 60 |

Direct I/O wins with FUA logs in a search, probably because the volume has no dirty pages for a sync to meet. It loses everywhere else: it sustains 56% of
the rate, its p99 is about nine times as high, it absorbs no rewrite, and its overloaded trials had gaps. Buffered writes stay.

## Profile and roofline

Kernel stacks of the splitters' blocked threads at 20,000 writes/s with FUA, as mean thread counts:

| Waiting for | Threads |
|---|---|
| The inode's write, which ext4 without a journal adds to every sync | 1.5 |
| The device flush | 0.7 |
| The data's writeback | 0.5 |
| Writeback throttling of the first `sync_file_range` pass, which a single extent now skips | 0.4 |

So a FUA write is three requests in sequence, and each queues behind the recovery site's trimming on the same device. That is the remaining
miss: 1,400 FUA writes/s against the 27,000 or more that fio gets from the idle disk.

At that rate the disk wrote 580 MB/s in 18,000 requests and 2,600 flushes per second, for 164 MB/s of client writes. Without any absorbed rewrite, a
write costs three random writes (volume and two replicas) and 8.8 KB of sequential log: 44 + 6 µs at 68,000 random writes/s and 1,550 MB/s, or
20,000 writes/s. Zipf's rewrites let the buffered design exceed that. Its limit is the recovery site: hosts kept 50,000 writes/s while lag grew.

## Three attempts at the FUA rate

On another guest of the same size (fio: 73,000 random writes/s), in alternating 8 s trials on one deployment. The first trials of a deployment
sustain 22,000 writes/s, because trimming still applies the sequential fill; the table has the later ones, where it writes randomly. The disk then serves
19,000 to 26,000 writes, 2,000 to 4,000 reads and 1,100 flushes per second. In one such trial, 10 threads of the recovery appliances waited for writeback
throttling, and 7.6 of the splitters for an inode's write.

| Design | Offered | Achieved | Log write p50, ms | Log write p99, ms | Lag p99, ms |
|---|---|---|---|---|---|
| Current | 22,000 | 20,520; 21,128 | 24; 34 | 214; 453 | 466; 209 |
| Recovery appliances in the idle I/O class (`ionice -c 3`, mq-deadline) | 22,000 | 21,786; 21,723; 21,366 | 46; 44; 60 | 419; 468; 1,569 | 1,882; 2,712; 1,782 |
| File system mounted with `lazytime`, so that writes do not dirty the inode | 22,000 | 21,048; 20,235 | 19; 19 | 726; 675 | 903; 794 |
| Current | 20,000 | 18,982; 19,764; 19,793 | 16; 13; 15 | 92; 1,384; 66 | 1,083; 134; 145 |
| No inode write: `sync_file_range`, then a device flush through another file | 20,000 | 19,932; 19,945; 19,870 | 12; 10; 9 | 56; 51; 55 | 1,320; 835; 157 |
| Current | 25,000 | 23,315 | 24 | 100 | 847 |
| No inode write | 25,000 | 24,918 | 13 | 56 | 1,443 |

- The idle class doubled the disk's mean write latency and made both latency and lag worse. It also applies to the log appends.
- `lazytime` gained a little in the median and nothing in rate.
- Skipping the inode's write removes the tail, and the hosts get their rate, but the recovery site then falls behind instead: the disk is the limit. It is
  unsafe for a newly allocated block, so it was measured as an upper bound and not committed. A safe version would have to know which extents are durably
  allocated, which is not worth a gain in latency on ext4 without a journal.

The guest matters more than any of these. In alternating searches, 0.2.0 sustained 14,060 writes/s with FUA logs on this guest and 60,100 on a faster
one, between the current build's two results on each (`docs/performance.md`), so the build has no measurable effect. An earlier search on the faster
guest, when its fio figures were half as high, gave 32,300.

## Wrong guesses

- The whole-volume `fdatasync` was expected to explain the FUA latency. The extent sync gains only 7 to 15% in rate, and
  shortens the tail under overload three to six times.
- The rate without FUA was not expected to change. The probable cause is that checkpoints no longer flush every volume each 5 s; the later build's
  other changes were not separated.
