# A missing volume blocked the synchronous writes of its stream

Found by an independent model tester (`missing_volume_blocks_synchronous_host.py`).

## Symptom

One of a host's six volumes was missing at the start, and the writes to the others of its stream waited.

## Cause

A stream recorded only with all of its volumes, and a synchronous write waits for its record.

## Fix

The stream records without the volume if its summary proves that it has the volume's acknowledged writes: the last session has the present revision,
and the newest image is consistent. It sends no watermark meanwhile, so it claims no point.

The new epochs and state counters would get the volume refused as old when it returns. So a file in the data directory keeps the stream's values from before, and
the volume is checked against those. An old copy of it fails them, as an old copy of a recorded volume fails the new ones.

A planned failover blocked the other volumes for 2 minutes before it gave up on such a stream. It is now refused before it stops any write.

## Rejected

- Sending no state counter meanwhile needs no record, but an old copy of a recorded volume would pass.
- Keeping those values in the other volumes' states was built first. The simulation then removed the last such volume from the group, and the absent one was refused.
- Recording without the proof was tried. The absent volume had an unreplicated write, and the failover then served a later write of the other volume without it.
  Leaving out that later write would lose a synchronous one, and only the absent state file shows whether such a write exists. So these writes must wait.
- Offering points: the absent volume may have a grown part that the stream lacks, and a later range would make its repair erase that part.

## What remains

The writes still wait if the stream lacks that proof, as when the volume went missing during a resync, and during `volume accept`.
No fix is possible for a resync. A failover must have every acknowledged write, in a state that production has had. Every such state with a new write of the other volume also has the missing volume's present content,
and an unfinished resync means that only the missing disk has all of that. So the write can be acknowledged only once that disk has returned or the operator has given up one of the two promises.

At first they also waited if it went missing before the group became synchronous. But a summary without a session of the present revision proves that `sync` is still pending, so they are now acknowledged asynchronously. If the data directory is lost before the volume returns, it is refused, and `volume accept --keep recovery` loses nothing.

## Test

`test_absent_volumes.py`, and the simulated faults `removed_disk` and `late_volume`. Those also found that a `verify` which was waiting for the stream crashed on the absent volume.
The remaining wait is an expected failure.

## Cost

A small file per stream that has had an absent volume.
