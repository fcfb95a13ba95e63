# An imported bookmark opened the new site's data

Found by a model tester.

## Symptom

A site was restored from a backup that preceded two failovers, and its archive was then imported elsewhere. After the failover there, an imported bookmark opened the new history's point of the same number.

## Cause

The import took its generation from the definition's specification, which the restored site had overwritten with an older one. The bookmark was then reduced to its number.

## Fix

The generation exceeds that of the last layout. An imported bookmark resolves by name in its archive. For groups that 0.6.0 has imported with such numbers, the command is refused and names `archive export`.

## Test

`test_archived_image_location.py::test_import_after_a_restore_reuses_no_point_number`

## Cost

None.
