# A failed disk blocked new streams

Found by an independent model tester (`failed_disk_blocks_new_stream.py`).

## Symptom

A new group stayed `initializing`, or on one copy, beside two healthy appliances.

## Cause

Placement and the creation of a stream passed over an appliance only if it was down.

## Fix

Ping replies carry the state of the disk, and both use [fitness](primary_without_etcd_blocks_failover.md).

An appliance that cannot even open its data directory counts as having a failed disk too.

## Test

The scenarios `unusable_spare_disk` and `unfit_appliance`, and `FitnessTest.ApplianceWithoutADataDirectoryIsUnfit`.

## Cost

None.
