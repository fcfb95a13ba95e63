# Open: a missing volume blocks the synchronous writes of its stream

Found by an independent model tester (`missing_volume_blocks_synchronous_host.py`).

## Symptom

One of a host's six volumes was missing at the start, and the writes to the other five waited.

## Cause

A stream records only with all of its volumes, and a synchronous write waits for its record.

## Fix

None was built. Recording without the volume needs proof that the journal has all of its acknowledged writes, and the epochs and state counters of
that time would get the volume refused as old when it returns. Both checks protect against lost writes, so weakening them for availability was
rejected. `group set-mode async` and `volume remove` release the writes.

## Test

`test_volume_isolation.py`, as an expected failure.

## Cost

None.
