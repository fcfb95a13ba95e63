# A disk with 4,096-byte sectors attached without its partitions

Found by an independent model tester (`native_4k_disk_loses_partitions.py`).

## Symptom

The attached device had no GPT partitions, and an MBR partition mapped the wrong range.

## Cause

Every device had 512-byte sectors, which are the unit of a partition table.

## Fix

The supervisor reads the unit from the export's GPT before it creates a device, so that also applies to images and failed-over volumes. Using the backing
device's sector size instead would break the tables and file systems that were already created on attached devices.

An MBR does not state its unit. So the splitter stores the backing device's sector size when it creates a volume's state, and `VolumeSpec` carries it to the
recovery site. An older state has none, and keeps 512. Inferring the unit from the signatures in its partitions was built and undone: a stale table, or two
bytes of application data, changed the sectors of a working device (`sector_size_changes_at_attach.sh`, by an independent model tester).

## Test

`sector_size_test.cpp`, `test_sector_size.py` and `test_device_guards.py`.

## Cost

Up to two more small reads for a new device with a GPT.
