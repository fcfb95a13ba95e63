# `volume accept --keep recovery` restored data from two switchovers ago

Found by a model tester.

## Symptom

A production disk was lost after a switchover without the other site. The acceptance restored the volume as it was when that site was last production.

## Cause

It used the stream's last consistent image, without the check of the pair epoch that `latest` and `failover` have.

## Fix

`check_recovery_copy` refuses such an image, with the same predicate as `latest`. The error names the remedy: `--keep production`, and a rollback of the volume to the other direction's point.
The splitter's fallback to the offered point stays within the image's pair epoch.

## Test

`test_acceptance_refuses_an_image_from_before_the_last_change_of_sites`, which also runs the remedy.

## Cost

Two commands instead of one.
