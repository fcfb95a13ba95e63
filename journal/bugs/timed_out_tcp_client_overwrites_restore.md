# A lost client was forgotten without proof

Found by an independent model tester (`timed_out_tcp_client_overwrites_restore.py`, `second_connection_clears_lost_client.py`,
`descriptor_limit_forgets_stale_client.py`, `forking_forwarder_admits_stale_client.py`).

## Symptom

A client wrote its old cache over a rollback or failback: after 40 s of packet loss, after another connection of its process had
ended, after the splitter had reached its descriptor limit, or behind `socat ...,fork`.

## Cause

Each of these erased the client's record. Any `kUnavailable` counted as a detach, a process had no memory of its lost connections,
a failed read of `/proc` counted as an exit, and a forwarder's child exits with each connection.

## Fix

Only `NBD_CMD_DISC` detaches a connection, and a record keeps the worst end of its connections. Only `ESRCH`, a zombie, another
start time or another boot proves an exit. A process that was forked without exec also lives as long as its parent; attributing it
to the parent alone would forget `qemu-nbd --fork`. Known forwarders count like TCP addresses, and one stale address makes all
stale, because clients change addresses.

The operator's confirmation was a connection that only flushed. QEMU makes the same when it reconnects and shuts down, so it is
now the export parameter `forget_clients=1`.

An unknown forwarder that is itself restarted cannot be told from a client that has exited. Its clients need `generation`.

## Test

`test_lost_clients.py`, `volume_clients_test.cpp`.

## Cost

More rollbacks are refused, as for a process that reconnected after a restart and later detached but still runs. A detach waits
for one store of the state.
