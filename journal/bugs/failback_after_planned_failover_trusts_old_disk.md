# A failback after a planned failover trusted an old disk

Found by an independent model tester (`failback_after_planned_failover_trusts_old_disk.py`).

## Symptom

A host was restored from a cold backup while its group was failed over. The failback exited with 0, and production served 2
MiB of the backup's bytes with health `ok`.

## Cause

After a planned failover, a host compared only its marked regions if the volume matched its own state file. The checks that
this state file is current run only when a stream begins to record, which a fenced host never does.

## Fix

The shortcut is deleted, with `Restore.is_base_drained`. Every failback reads every volume once.

## Rejected

Keeping the shortcut for a process that has recorded the stream up to the base. A backup can also be copied over the file
while that process runs.

## Test

`test_failback_saving.py::test_old_disk_is_read_after_a_planned_failover`.

## Cost

A failback after a planned failover reads and hashes the allocated part of each volume, like any other. That happens while
the recovery site serves, and transfers no more data. In `test_salvage.py` the splitter reads 66 MiB instead of under 8 MiB
for a 64 MiB volume.
