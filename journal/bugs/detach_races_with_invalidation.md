# A detach failed just before a device's invalidation

Found by CI, in `test_device_guards.py`.

## Symptom

After `image close`, `detach --all` failed with `cannot flush device=/dev/nbd3 (no such export; ...)` for the devices that had
not yet noticed the end of their export. A second later, the same command succeeded.

## Cause

The flush was skipped only for a device that was already invalidated when the detach began. One that became invalidated while the
detach waited for its connection, or for the flush, reported that as a failure of the flush.

A detach also gave a reconnection only 2 s, which a TLS handshake on a loaded machine can exceed.

## Fix

A failed flush is ignored if the export has ended by then. A detach waits for a reconnection until 15 s after the connection was
lost, and at least 2 s.

## Test

`supervisor_test.cpp`: `DetachSucceedsIfAReconnectionFindsTheExportEnded`, `DetachSucceedsIfTheExportEndsDuringTheFlush` and
`DetachRefusesAMountedDeviceWhoseExportHasJustEnded`.

## Cost

In the first 15 s of an outage, a detach fails later than before.
