# A remote client's flush succeeded for writes that a power loss had taken

Found by an independent model tester (`flush_succeeds_after_power_loss_of_host.py`).

## Symptom

QEMU on another machine reconnected after the host's boot, and its flush succeeded although 16 blocks were lost.

## Cause

The splitter assumed that a power loss ends its clients too.

## Fix

An unclean start without the page cache begins a generation if a remote client is recorded, unless the volume is `write_through`
or awaits its synchronous repair. A stale client's flush fails like its writes.

## Test

`test_lost_clients.py`.

## Cost

After such a power loss, remote clients need the new generation or the confirmation, also if they had flushed everything.
