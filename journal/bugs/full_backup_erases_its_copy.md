# A full backup erases its copy for a rebuild that it cannot receive

Found by a model tester.

## Symptom

The backup erased a copy of under 1 MiB, and stayed full. After the loss of the primary, the standby's suffix had no base, so the stream was lost.

## Cause

The backfill checked the space only when a message arrived, after `begin_snapshot` had made the base a previous copy. A full disk discards that.

## Fix

A backfill begins no snapshot on a full disk while its base is intact. A damaged, rejected or unfinished base is still erased, because that can free the space for its replacement.

A disk that becomes full during a rebuild still discards the previous copy. That is how a copy is rebuilt on a disk without room for two versions.

## Test

`test_full_backup_keeps_its_copy_instead_of_beginning_a_rebuild`

## Cost

A backup that its own outdated blocks keep full waits for free space, also if the stream has shrunk since.
