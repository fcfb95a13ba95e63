# Saving production before a failback

## Problem

Version 0.3.0 saved, in a sparse file on the host, the blocks of the marked regions that differed from the stream's last
record. Its idea was "what never reached the recovery site". But a block that has reached it is not therefore recoverable:

| Case | Why the block was at no point | Lost in the reproductions |
|---|---|---|
| Site loss under load | One stream was ahead of the newest common point | Flushed writes in 6 of 8 cycles |
| Partial resync | Resync records lie in a gap | Half the volume |
| Silent host, or `failover --at`, then trimming | The region was unmarked, and the records were trimmed | All new data |

The file was also truncated when the state file was lost between rounds, because `has_saved_writes` was in that state.
After trimming, the comparison fell back to the failed-over volume, so the file grew to the volume's size, and ENOSPC was
retried forever without a word in the status.

## Why the checks missed it

- Every oracle judged what Tidemark offers or serves. None asked whether what it had overwritten could still be read.
- The simulation only counted that a file had been written, with a probe. It never opened one.
- The one system test wrote one block with the link down and searched the file for it: the case the mechanism was built
  for. Nothing combined a failover with a resync, a silent host or trimming before the failback.
- Simulated volumes are files, which can always grow, so no failback met a device that was too small.
- No test used the URIs of a failover that had been issued during a failback.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Keep the files, and compare the whole volume with the failover point | No database starts on fragments. They have one copy, on a disk that was sized for a state file. |
| Send each block's old content just before overwriting it | One pass, but it also uploads every block that changed at the recovery site, and finds out that space is lacking after overwriting has begun. |
| Append the difference to the stream | The primary owns the stream while it serves, and the records would be trimmed or look like a point. |
| Give the operator the overlay itself as a test image | Crash recovery of a database writes to it, and `image close` would delete the only copy. |
| **An overlay over the pinned failover point, read-only once complete, with test images over it** | Overlays were already replicated, rebuilt and scrubbed. |

## Decisions

- **Any base is correct.** The image is the base plus the difference from it, found by reading the whole volume. So it does
  not depend on marks or on the state file. A group that 0.3.0 failed over has no pin and uses the served point, which only
  makes the difference larger.
  Measured with 0.3.0's binary, 1 MiB unreplicated and 2 MiB written after the failover: 3 MiB were saved instead of 1.
- **Marks are never trusted.** They once were after a planned failover, but [a state file can be as old as its
  disk](bugs/failback_after_planned_failover_trusts_old_disk.md).
- **Progress is in memory only.** The first plan was to store "saved" and "copied up to" in the state file. But a disk can
  be replaced under an intact state file, and the fingerprints are discarded during a restore. A restarted splitter instead
  proves by hash that the volume equals the salvage image or one of the two cuts. That costs more reads per restart.
- **That proof is for the whole volume.** A proof per block [let a replaced disk pass](bugs/failback_overwrites_replaced_disk.md).
- **An interrupted save sends its blocks again.** Comparing with the partly written image would resume faster, but the
  primary can show a block that no backup has yet. For the same reason the copy uses the host's own list of saved blocks.
- **Each write reads etcd.** With its mirror alone, a primary could accept a write from a host that has restarted with an
  old assignment after it had begun to overwrite.
- **Rollback and `volume accept --keep recovery` make no salvage image.** A rollback waits for an undo point with every
  write unless it is told to discard them. The second command is the operator's choice to discard exactly that file.
