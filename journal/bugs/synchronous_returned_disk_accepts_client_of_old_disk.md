# A synchronous repair excused a replaced disk

Found by an independent model tester (`synchronous_returned_disk_accepts_client_of_old_disk.py`), who was checking earlier fixes.

## Symptom

A client of the old disk wrote over the returned one.

## Cause

A pending repair suppressed the new generation, but it restores only the current content, not what the client has cached.

## Fix

Another disk always begins a generation.

## Test

`test_lost_clients.py`.

## Cost

Clients must also restart if a synchronous repair makes an old disk from an earlier run current.
