# Telling an old production disk from a crashed one

After a crash the splitter resyncs from production. If the volume was replaced by an older copy, that removes acknowledged
writes from every later point. The first version had only fingerprints that were renewed every 5 s under load, of which one
in eight had to match, and it trusted any file that had data but no state file.

## Options

| Option | Verdict |
|---|---|
| Compare the marked regions with the recovery site's older versions | Rejected on paper. A block that holds an earlier version is either stale or was rewritten by an uncommitted write (a trim, a bitmap bit that toggles back). The recovery site cannot tell them apart, so a plain crash could be refused. |
| A modification time newer than a heartbeat | Rejected on paper: a clock jump refuses a good disk, and block devices have none. |
| Store a fingerprint durably before each flush returns | Exact, but a FUA write would take two `fdatasync` calls in sequence, and three when it rewrites a log's last block. A snapshot of the whole disk would defeat it anyway. Not built. |
| A log of recent writes in the page cache | **Chosen** for process crashes. It needs no sync, because it is lost exactly when the unflushed writes are. |
| Renew the fingerprints within 250 ms of a client's flush, and require all of them once the volume is idle | **Chosen** for power loss. |

## Fingerprints

Comparing only the blocks outside the marked regions finds nothing in the likeliest case, a small or busy volume whose
regions are all marked. The state therefore holds the hashes of up to 8 recently written, flushed blocks. Under load one of
them has to match, so only the write that overwrites the last intact one waits for the state file.

## The write log

A `pwrite` per entry would add two system calls to the busiest thread, so the log is a shared mapping. Its cost is one CRC32C
of data that is still in the CPU's cache. A start entry precedes each write, so a crash in mid-write refutes nothing.

The boot identifier alone was the first plan. It is wrong when a file system loses its cache while the kernel runs on (a
detached disk that is mounted again): the log on the disk is then an arbitrary older version. Mount identifiers change with
every start of a sandboxed service, so the log is instead trusted only if `mincore` finds its page still cached.

A log that is put back with its volume agrees with it. The log therefore also holds the newest GSN that the stream has sent,
written before the batch leaves, and the recovery site must not have a later record.

On an idle 8-vCPU guest with 45,000 writes/s into one splitter, the log is 2.9% of the event loop's samples: 2.2% for the CRC32C
and 0.6% for the entries.

## Without evidence

Fingerprints are withdrawn when clients overwrite them. A power loss at that moment used to let a copy of any age pass, and
its differences outside the marked regions were never compared: healthy status over unequal data. Such a start now compares
the unmarked regions, where any difference proves an old disk.

## Writes that change nothing

The log and the fingerprints cover the last writes only. If those stored bytes that an old copy already holds (a heartbeat sector, a
restore of the same file), the copy passed, and its unmarked regions were never compared.

| Option | Verdict |
|---|---|
| Log and fingerprint only writes that change their blocks | Rejected on paper: a read before every write, and a block that toggles between two values still passes. |
| Keep one changed block per unmarked region as evidence | Rejected on paper for the same reason. No sample of the content is sound, because any block can have held its value before. |
| Inode number, birth time or `ctime` | Rejected on paper: a copy in place and a snapshot rollback keep the first two, and block devices have none. |
| Compare everything before the first point | Exact, but every crash of a 4 TB host would leave a gap of more than half an hour at 2 GB/s. Kept for a start without any evidence. |
| **Compare everything: for 1 s before recording, then in the background** | **Chosen.** Small volumes get the exact answer, and large ones a bounded delay. |

(Reversed later; see volume-trust.md.) The points that were offered during a background comparison stay offered after it finds a difference, and the refusal names the last point
before them. Withdrawing them was rejected. Where the sites differ, those points hold the acknowledged bytes and production does not; they lack
acknowledged writes only in the marked regions, which were resynced from the old disk. And one corrupt production block looks the same, so it
would discard hours of correct points of the whole group, or all of them once the earlier ones are trimmed.

Unlike `verify`, the comparison cannot skip blocks that clients write meanwhile, because a sector that is always being written would hide the
rest of its block. A block whose hash differs is therefore read, and its unwritten bytes are compared. A wrong refusal stops production, so
the stream's position is checked after that read: a failover or lost batches also change the newest image. A block that the recovery site has
lost is no difference; the earlier comparison without evidence refused a good volume for it.

Random seeds rarely reach the background path, because their volumes are small. With the 1 s set to 0, 1,160 seeds of ten scenarios started it 938
times, without a wrong refusal.

## Found by the simulation

A torn state slot used to discard all evidence, because the other slot might be outdated. A power loss during a failed `volume accept` then
ended the refusal. The valid slot's evidence now applies: after a torn write it is current, and after bit rot it errs towards refusing.
