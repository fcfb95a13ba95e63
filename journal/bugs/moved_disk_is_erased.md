# A disk that starts under another name is erased

Found by an independent model tester (`moved_disk_is_erased.py`, `renamed_appliance_deletes_only_copy.py`).

## Symptom

An appliance with a new name deleted the copies on its disk 0.2 s after its start, also the last ones of a failed-over group.

## Cause

The directory did not record its appliance, and the in-sync set in etcd was taken for proof of replacements, although its members
were dead and this was one of their disks.

## Fix

The file `owner` names the appliance, and another name exits with status 2. Independently, a copy outside the placement is deleted
only after the running primary has confirmed its view with every copy of the placement. A directory of an older version gets its
owner only when etcd names the appliance for one of its streams, so one start under a wrong name locks nobody out.

## Test

`test_appliance_identity.py`, `DataRetentionTest.DiskUnderAnotherNameIsKeptWhileTheMembersAreDown`, and the swapped disks of the
`late_mount` fault.

## Cost

A renamed appliance needs an empty data directory. One call before each deletion.
