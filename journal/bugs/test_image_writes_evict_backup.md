# Writes to a test image removed the healthy backup

Found by an independent model tester (`test_image_writes_evict_backup.py`).

## Symptom

At a deep queue the backup's session failed again and again, and the loss of the primary then stopped the group.

## Cause

Overlay updates were sent without waiting for room, filled the log's pipeline, and failed the session at 2,048 messages.

## Fix

They wait for room in a pipeline of their own, of 64 messages or 8 MiB per backup. The limit that failed the session is deleted. A
backup outside the set that leaves them waiting for 3 s loses its session.

## Test

`FitnessTest.DeepQueueOfImageWritesKeepsTheBackupInSync` in `recovery_test`.

## Cost

Writes to images run at the speed of the slowest backup, also of one that is catching up.
