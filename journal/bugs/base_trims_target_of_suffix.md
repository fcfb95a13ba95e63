# A returning backup trims the target of a revert in the standby's suffix

Found by a model tester.

## Symptom

A backup was down during a rollback, and the standby stored the new writes. After the primary's loss and the backup's return, the stream had no primary for good. Following the status's advice then discarded acknowledged failed-over writes.

## Cause

A journal keeps the targets of its own reverts, and the group's pin ends with the command. The backup and the standby's base did not have the revert, so they trimmed its target. No base could then be attached.

## Fix

`compute_base_retention` applies to every store outside the in-sync set. It pins the targets of its own suffix. While another appliance is a partial member, it trims nothing and releases no pin, until it has reached its own suffix.

A pin in etcd was rejected: the coordinator knows neither the reverts of a suffix nor its start, and every copy of the group would keep the versions.

## Test

`test_returning_backup_keeps_the_target_that_the_standby_needs`.

## Cost

Such a copy keeps the log that it had when it left, plus what it fetches. If its disk refuses writes, it trims anyway, and the bug can recur.
