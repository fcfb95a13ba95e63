# NBD handshakes waited for an etcd without a quorum

Found by an independent model tester.

## Symptom

While the recovery etcd had no quorum, each connection to a failed-over volume took up to 8 s.

## Cause

Opening an export first reads etcd, because the client may come straight from the command that replaced the export. That read had
etcd's timeout of 4 s, and a client that negotiates metadata contexts opens the export twice.

## Fix

If the mirror has the export, the read gets 400 ms, or 20 ms once etcd has been silent for 3 s. The export is then marked as
unconfirmed, as it was after the timeout: a client with another generation gets a retryable error.

## Test

`ExportTest.HandshakeDoesNotWaitForAnEtcdWithoutAQuorum` in `recovery_test`.
