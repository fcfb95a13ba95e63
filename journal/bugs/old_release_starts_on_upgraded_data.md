# Release 0.5.0 starts on upgraded data

Found by a model tester.

## Symptom

It served a test image without its writes, and acknowledged writes that the newer release then lacked.

## Cause

0.5.0 predates cluster versions, and stores an image's writes in another format.

## Fix

The only check that 0.5.0 makes before it serves is that the file `owner` equals its name. From cluster version 5, the file has the version after the name, so a recovery appliance of 0.5.0 exits with status 2.

That cannot begin before `upgrade finalize`: 0.6.0 has the same check, and must still start until then. At version 4, a file that the two releases read differently serves instead. Of two entries for a group in `etcd-progress`,
0.5.0 uses the first and 0.6.0 the last. The first has the highest revision, so 0.5.0 refuses etcd as outdated, and opens no copy. The last has revision 0, and 0.6.0 deletes the file.
So only data that 0.6.0 has used last stays as exposed as it was under that release. 0.6.0 itself reads and writes all data of version 4, which `test_previous_release.py` checks.

Splitters and source appliances of 0.5.0 still start, and every newer node refuses them.

## Test

`test_owner_file_differs_from_the_name_that_releases_without_a_version_check_expect`. `FilesOfThePreviousVersionRefuseAnOldEtcdUntilTheyAreConverted` checks the two entries. The tester's script, with the real 0.5.0, holds with and without `upgrade finalize`.

## Cost

None.
