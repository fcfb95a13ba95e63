# Exact dirty tracking on large volumes

Three million scattered writes to 16 TiB marked 8 times their bytes. One 32-bit Roaring bitmap had 8 MiB, of which 4 MiB went to its containers' overhead, and
it could not address 4 KiB blocks beyond 16 TiB.

| Option | Verdict |
|---|---|
| A plain bitmap | 2 GiB for 64 TiB |
| One 64-bit bitmap with a higher limit | Doubling its block size visits every run at once, on the event loop. |
| A bitmap on disk | Dirty tracking is what remains when the disk is full or failing. |
| **A bitmap per 16 GiB, with a limit that grows with their number** | Built. One bitmap is coarsened at a time. |

`bench/run dirty-blocks`, one run each on tmpfs, followed by a resync and `verify`:

| Volume | Marked / written | The splitter's peak memory |
|---|---|---|
| 16 TiB | 1.00 | 145 MiB |
| 64 TiB, on an earlier build | 1.00 | 494 MiB |

The bitmaps of 3 million writes to 64 TiB take under 40 MiB by their own estimate. The rest of that memory was not attributed.
