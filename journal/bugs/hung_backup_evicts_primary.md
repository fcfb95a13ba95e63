# A backup with a hung disk removed the healthy primary

Found by an independent model tester (`hung_backup_evicts_primary.py`).

## Symptom

After a pause of the primary, the hung backup was the only member, and the failover was impossible.

## Cause

A takeover from an unreachable primary did not consider the backup's own disk.

## Fix

An unfit appliance never takes over. Since a hang is noticed only after 5 s, a takeover that removes the primary first waits for
one synced write. The idle backup stays in the set: if the primary is lost and the disk recovers, it has every write.

## Test

`HungBackupTest` in `recovery_test`.

## Cost

One more synced write per takeover, shared by the appliance's streams.
