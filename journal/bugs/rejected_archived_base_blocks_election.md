# A rejected base from the archive blocks the stream for good

Found by a model tester.

## Symptom

Both copies were declared lost after a rollback that the standby's suffix had. The stream stayed without a primary.

## Cause

The archive supplies one image, without the revert's target. Only a failed fetch marked the archive as unusable, so the election kept waiting for that suffix.

## Fix

A rejection of the archive's base marks it too, and the stream continues as it does without an archive.

## Test

`test_group_continues_if_the_archived_base_lacks_the_target`.

## Cost

The suffix's writes are lost with the copies that the operator declared lost. Fetching the targets from the archive would save them, and is not built.
