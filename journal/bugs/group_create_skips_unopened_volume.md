# Groups were created from an incomplete or outdated inventory

Found by an independent model tester (`group_create_skips_unopened_volume.py`, `volume_add_truncates_enlarged_disk.py`).

## Symptom

`group create GROUP HOST` omitted a volume that was not open. `volume add` protected half of a disk that was enlarged while its splitter was stopped.

## Cause

The inventory listed only open volumes, and the commands used whatever etcd held.

## Fix

It lists every configured volume, with its problem, and selecting such a volume is an error. The commands first put a request into etcd, which the
host answers after it has inspected its files.

## Test

`test_volume_paths.py`.

## Cost

Both commands need the host's splitter to run, and take two more etcd writes per host.
