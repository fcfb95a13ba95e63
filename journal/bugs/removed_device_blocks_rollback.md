# A removed device still blocked rollbacks

Found by an independent model tester (`removed_device_blocks_rollback.py`).

## Symptom

After `detach --force` with a waiting synchronous write, or an `attach` that had timed out, every rollback named the supervisor as a lost client.

## Cause

The connection with the waiting request ended after the one that reported the removal, and so counted as lost. A device that the kernel never
had was not reported at all, although the supervisor had read from its export.

## Fix

An attachment's detach is final for its connections with a lower sequence. The supervisor also reports a device that it has only probed.

## Test

`test_lost_clients.py` and `supervisor_test.cpp`.

## Cost

None.
