# The order in which a rollback reads the archive

In offset order, each randomly written 8 KiB block fetched a frame of 256 KiB for its hash, and another for its data.

| Option | Why not |
|---|---|
| The primary streams the image, as for a failover's fetch | It skips the comparison, needs a session, and cannot write the holes last. |
| The primary stages a window in a file | It needs gigabytes of free space. |
| **A listing ranks its blocks by GSN, and the host forms slices by rank** | Chosen. The rank is only a hint, so a wrong one costs time and nothing else. |

`bench/run archived-rollback`, single runs at a load average of 75 to 110:

| Step | Seconds | Requests |
|---|---|---|
| Offset order | Not finished after 300 | |
| Slices by rank | 21.5 | 6,447 |
| The first read of a slice precedes the other three, which had each fetched the same frames | 17.6 | 3,213 |

That volume is all holes, so its frames are still fetched once for the hashes and once for the data. Beyond a million scattered
extents, a frame is fetched once per million.

## Holes and index leaves

Two later changes removed that second fetch, and a scan:

- A hole differs exactly where the image has data, and the last pass lists that anyway. So holes are no longer hashed.
- A read of 64 scattered blocks compared all 2,048 entries of up to 64 index leaves, which was a fifth of the primary's event loop. It now searches them.

They were timed only together. Three alternating runs on an idle 32-core machine, with `--data-directory /dev/shm`:

| | Seconds | CPU seconds | Requests, with the uploads | Bulk rate, GB/s |
|---|---|---|---|---|
| Before | 12.6, 11.6, 12.0 | 37.5, 35.6, 36.5 | 4,111, 3,269, 3,955 | 1.8, 1.8, 1.8 |
| After | 9.6, 8.5, 8.8 | 31.4, 29.6, 30.1 | 2,679, 2,162, 2,462 | 1.6, 1.9, 1.9 |

The goal of half the bulk rate would be 1.1 s, and is still missed. In a run on 4 cores that took 13.5 s, the workflow and the listings took 2.5 s before the
first frame, and 3.5 s followed the last request. The restored blocks cross the link twice, and are written to two journals and to the archive again, because the
journal has no image to revert to. Avoiding that needs a revert record with an archived target, as a failover has. A volume without holes gains only from the search.

## Other reads

A failover's fetch now triggers the upload that it waits for, and appends 512 KiB per request. Together these gave 6.0 s against 6.4 s
in one concurrent pair of runs, which is within the noise. In another run, data began after 1.5 s, and then arrived at 210 MB/s.

`archive export` is unchanged: the machine was too busy to show its limit.

# Reads of a written image

Each read confirmed the view through the backups twice, for the child stream and for the parent. The parent's confirmation only proves that
there is no child, so it is skipped once the child has been read. Reading both concurrently was rejected, since it adds work for written blocks.
In three alternating runs at a load average of 80 to 110, the cluster's CPU per read was 126, 118 and 130 µs before, and 90, 112 and 92 µs after.
The later build also has unrelated changes.
