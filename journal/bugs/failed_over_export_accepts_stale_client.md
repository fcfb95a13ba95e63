# A failed-over export admitted a stale client without a generation

Found by an independent model tester (`failed_over_export_accepts_stale_client.py`).

## Symptom

QEMU reconnected to `group/GROUP/VOLUME` after `failover --at`, and wrote.

## Cause

The recovery site remembered no clients.

## Fix

etcd counts such connections per export name until they detach. While the count belongs to another generation, the name is
read-only. Making it always read-only would have stopped machines with a fixed export name in their first failover.

## Test

`test_restore_generations.py`.

## Cost

Such a client needs etcd before its first write, and one that is killed needs a confirmation in the next generation.
