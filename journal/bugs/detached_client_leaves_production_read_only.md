# A client that had detached left production read-only

Found by an independent model tester, before the release.

## Symptom

A client got `EPERM` after a failover, sent `NBD_CMD_DISC` and exited. The failback succeeded without a warning, and every new process got `EPERM`.
A client that was connected during `failback --forget-clients` had the same effect.

## Cause

Such a client stays recorded, because it may reconnect with its cache. Since [an exit no longer ends a client](../ending-clients.md), that entry matched every process.

## Fix

After a clean disconnect or a confirmation, the entry matches only its own process, unless the client was seen to outlive it. The plan of a failback, and the
result of each restore, name the clients that leave a volume read-only.

## Test

`test_lost_clients.py`.
