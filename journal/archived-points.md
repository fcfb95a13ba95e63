# Serving archived points

## Problem

Only `archive export` could read the archive. Images, rollbacks and failovers must use its points, and a failover must serve at once.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a primary knows that a GSN is archived | The cut and the request say so | Falling back on `kTrimmed`. After the loss of every copy the new journal has no floor, and answers an old GSN with zeros. |
| A failover | Revert to the journal's own head, and read the differing, unwritten blocks from the archive until they are fetched | Reverting to zeros: it fetches everything and doubles the disk space. Marker records for the differing blocks: they need a scan of the index before the first read. Restoring first: hours for a large host. |
| What was written since the revert | The journal's index above a pin that the journal derives from its own summary | The archive's head as a moving base: it loses that knowledge when a full disk forces a gap. A bitmap: more state to replicate. |
| Fetched blocks racing client writes | A window that notes client writes, opened by an empty write as a barrier | Tracking the writes in flight: a cancelled request stays queued. |
| A rollback | The rollback of listed volumes, which resyncs | A revert with a fetch: only one writer may append, and that is the host. The differing blocks therefore cross the link twice. |
| Removed volumes | The specification keeps them while an archived point has them | Image records with their own volumes: a writable image needs a parent stream with copies. The cost is the removed volume's disk space. |
| Import | A new group from the archived specification | The catalog importer: its copy sets, pins and workflows describe disks that no longer exist. |

## Wrong guesses

- The first fetch read in the order of offsets, which takes a frame of 256 KiB per scattered record. It had not restored 1 GiB after more than 2 minutes.
  In the order of the objects it takes 9.6 s and 1,126 requests, on a machine with a load of 75. A rollback still reads in the order of offsets.
- The point of an open archived image stopped being offered when it expired or was detached (`archive` seed 123, `archived_restores` seed 97).
- A log that starts at the zero GSN makes every lower GSN a readable image of zeros. The archive of an imported group would have followed its
  revert there. Its log now starts just below the revert, and gets a base.
- An archived image was refused after a restart from an old disk, because the check for lost points did not know about the archive (`archive` seed 46).
- The first base of an imported group failed for ever: it lists 2^63 bytes, which the validation of combined queries refused.
