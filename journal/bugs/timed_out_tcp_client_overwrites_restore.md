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

## Why an unknown forwarder stays open

Take two runs with a process P on the Unix socket. In the first, P is the client; it is killed, the volume is rolled back, and a new
P writes. In the second, P relays a client C, which survives, and the new P relays C's stale write. P sends the same bytes at the
same times in both, and has the same credentials, name and exit. NBD has no field that a stock client keeps across its connections.
So any rule admits or refuses both, and refusing the first is a refusal after a plain crash.

These observations do not separate the runs either:

| Observation | Counterexample |
|---|---|
| P has other sockets, or listens | QEMU has its monitor and VNC. A forwarder that `inetd` or `ssh` starts has only pipes. Reading another user's descriptors also needs `CAP_SYS_PTRACE`. |
| P was forked without exec | So are the jobs of `fio` and `qemu-nbd --fork`. |
| P is not a known client | A script with libnbd and a forwarder in Python have one name. |
| The new connection writes before it reads | So does `nbdcopy`. |

The list of names is therefore only a default for common programs. A forwarder that connects over TCP, or a client that gives
`generation`, is safe whatever its name. `test_end_of_an_unknown_forwarder_does_not_end_its_client` was an expected failure until [a later design](../ending-clients.md) fixed that case.

## Test

`test_lost_clients.py`, `volume_clients_test.cpp`.

## Cost

More rollbacks are refused, as for a process that reconnected after a restart and later detached but still runs. A detach waits
for one store of the state.
