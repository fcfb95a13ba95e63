# Late mounts during a rollback got a restored volume refused

Found by the simulation's fault `late_volume`.

## Symptom

A host restarted during the overwriting phase of a rollback, and its volumes were mounted one after the other. The first was refused as partly overwritten, although the
rollback succeeded.

## Cause

The host had attached without any state file, so it knew of no restore. While a volume was missing, it declined the rollback as if that were new, and so abandoned the
overwrite of the volume that it had opened.

## Fix

A rollback beyond its first phase has been confirmed by every host, so the host records it whatever is missing, and waits.

## Test

`test_absent_volumes.py`.

## Cost

None.
