# A change of the archive URL reverted a failed-over volume

Found by a model tester.

## Symptom

A restored site failed over to the archive's newest point. After `group update --archive NEW_URL`, the volume had the backup's content, without any write.

## Cause

The primary read a GSN from the first archive whose span graph could read it. The new archive had that GSN in a gap of the restored journal's log, where it reads as the image before the gap.

## Fix

The cut names the archive that resolved it, and the failover stores that for its generation. See [the design](../archived-image-location.md).

## Test

`test_archived_image_location.py::test_images_keep_their_archive_after_a_change_of_the_url`

## Cost

One linearizable etcd read per stream in a failover to an archived point, and one entry in the specification per such failover.
