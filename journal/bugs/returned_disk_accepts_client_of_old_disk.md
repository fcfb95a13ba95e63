# The clients were lost or replaced with the disk

Found by an independent model tester (`returned_disk_accepts_client_of_old_disk.py`, `lost_disk_forgets_stale_client.py`).

## Symptom

A client that had cached an old disk wrote to the current one when that was put back. A client of a lost disk wrote over the
failback onto its replacement.

## Cause

The clients and the generation were only in the state file, which by default is beside the volume.

## Fix

`runtime_directory` has a copy, with an identifier of the process that stored it. A state file without that identifier takes the
copy's clients and begins a generation, unless a synchronous repair restores the content first. A restore onto a disk whose state
has never had a client assumes a remote one.

The copy ends with the boot, as local clients do. A remote client that connected only to the old disk, with a reboot before the
current disk returns, is still not known; that needs a record at the appliances.

## Test

`test_lost_clients.py`.

## Cost

One page of memory per volume.
