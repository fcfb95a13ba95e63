# Written test images held descriptors without a bound

Found by an independent model tester (`image_descriptors_stop_replication.py`).

## Symptom

With a limit of 1,024 descriptors, a dozen images of 32 volumes closed the copies on both appliances.

## Cause

Each overlay had a file cache of its own.

## Fix

Overlays use the appliance's cache of 512 files.

## Test

`test_resource_limits.py::test_written_images_share_the_limit_of_open_files`.

## Cost

Beyond that number, a file is opened again when it is used.
