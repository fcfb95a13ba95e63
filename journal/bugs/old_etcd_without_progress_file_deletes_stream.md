# An old etcd deletes the copies of later streams

Found by an independent model tester (`old_etcd_without_progress_file_deletes_stream.py`).

## Symptom

Without `etcd-progress`, a snapshot from before `volume add` made the appliances delete that volume's copies.

## Cause

A stream's absence from the specification counted as its removal.

## Fix

It counts only if this process has seen the stream in the specification, or etcd still has this appliance's holder key. That key
is not swept while the appliance is down.

## Test

`DataRetentionTest.OldEtcdWithoutAProgressFileDeletesNoLaterStream`.

## Cost

A copy that was never in sync, and whose stream is removed while its appliance is down, stays on the disk. The event
`copies_unknown` names it.

**Later.** Since 0.6.0, [`site recover`](../site-recovery.md) replaces the acceptance of an old etcd, and the test is `DataRetentionTest.OldEtcdWithoutACatalogDeletesNoLaterStream`.
