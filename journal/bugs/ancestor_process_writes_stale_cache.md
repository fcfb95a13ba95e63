# The caller of a restore could write its stale cache

Found by an independent model tester (`ancestor_process_writes_stale_cache.py`).

## Symptom

A script lost its connection in a restart, ran `rollback`, reconnected and wrote its cached block over the restore.

## Cause

The command's ancestors were exempt from the stale-client rule.

## Fix

The exemption remains only for connections that the ancestor has closed itself, which on the wire is as deliberate as a detach. A
lost one does not prevent its rollback, but makes it stale.

## Test

`test_fencing.py`.

## Cost

A drill script that holds a connection through the loss of the site must give the new generation to write after the failback.
