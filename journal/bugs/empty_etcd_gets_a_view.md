# A copy started a view in an empty etcd, and never served again

Found by a seed sweep (`random` 42010815 and 42014321 on `a6dff16`).

## Symptom

The recovery etcd was empty for a while, beginning between an appliance's start and the opening of a copy. After its data had returned, the
stream had no primary for as long as that process ran. No data was lost.

## Cause

The copy had not seen its view in etcd yet, so it took the empty etcd for an old one and started the next view there. It then ignored the
right etcd, whose view was lower.

## Fix

A copy proposes nothing while etcd has neither its set nor its group.

## Test

`DataRetentionTest.RestartedCopyStartsNoViewInAnEmptyEtcd`.

## Cost

None.
