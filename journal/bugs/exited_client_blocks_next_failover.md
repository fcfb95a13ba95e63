# A count could not describe the clients without a generation

Found by an independent model tester (`exited_client_blocks_next_failover.py`,
`reconnecting_client_overwrites_second_failover.py`, `detaching_client_stalls_writers_without_etcd.py`), who was checking earlier
fixes.

## Symptom

A drill's exited client made the next failover read-only, also after a confirmation. A client that detached after its error wrote
its cache. Without etcd, a reader's detach stalled the writer.

## Cause

The count had no identity, could not be decremented twice safely, and was decremented after the generation had ended and while the
connection was still registered.

## Fix

etcd lists the connections by a random identifier, so each change is repeated in the background. The appliance removes a lost one
when its process exits. A detach after the generation's end counts as a loss, and the confirmation also applies within a
generation.

## Test

`test_restore_generations.py`. The stall has only the tester's script.

## Cost

A connection that is lost with its appliance can be confirmed only in the next generation.
