# FUA relied on undocumented behaviour of `msync`

Admitted in the journal before any test showed it.

## Symptom

No loss was shown.

## Cause

The extents were written with `sync_file_range`, and an `msync` of one page was expected to commit the metadata and flush the device for all of them.

## Fix

One `msync` covers the range that the extents span, for which POSIX promises data integrity. Fingerprints are synced one block at a time, so that they
do not write the whole cache.

## Test

`loop_device_test.cpp`, `ExtentSyncWritesItsExtents`. No test here can show the loss of a device's cache.

## Cost

Concurrent FUA writes also wait for the dirty pages between them. This was not measured.
