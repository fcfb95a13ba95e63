# A removed disk read as zeros, which were replicated

Found by an independent model tester (`removed_device_replicates_zeros.py`, `removed_device_zeroes_synchronous_copy.py`,
`removed_device_withdraws_points.py`).

## Symptom

After a disk dropped out, clients read zeros, a resync sent them, and a synchronous failover lacked 64 of 64 acknowledged blocks. A comparison took
the zeros for an old disk and withdrew correct points.

## Cause

Linux gives a removed disk the size 0, and `File` reads zeros beyond the end of a file, which the journal's sparse files need.

## Fix

`GuardedFile` checks the size after each read and before each write. A failure is permanent for that object, because the file may grow again with
other content. `VolumeList` then replaces the whole `LocalVolume`, so a returning disk passes the checks of a start. Reopening in place was rejected:
it would have been a second path through those checks.

A removed device is not refused until it returns, because a refusal stops the other volumes of its stream.

## Test

`test_storage_failures.py`.

## Cost

One more system call per write, and two per read. The clients of a disk that returns must reconnect.
