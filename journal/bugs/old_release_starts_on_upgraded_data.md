# Release 0.5.0 starts on upgraded data

Found by a model tester.

## Symptom

It served a test image without its writes, and acknowledged writes that the newer release then lacked.

## Cause

0.5.0 predates cluster versions, and stores an image's writes in another format.

## Fix

The only check that 0.5.0 makes before it serves is that the file `owner` equals its name. From cluster version 5, the file has the version after the name, so a recovery appliance of 0.5.0 exits with status 2.

That cannot begin before `upgrade finalize`: 0.6.0 has the same check, and must still start until then. So data that is still at version 4 stays as exposed as it was under 0.6.0. Splitters and source appliances of 0.5.0 still start, and every newer node refuses them.

## Test

`test_owner_file_differs_from_the_name_that_releases_without_a_version_check_expect`. The tester's script, with the real 0.5.0, holds.

## Cost

None.
