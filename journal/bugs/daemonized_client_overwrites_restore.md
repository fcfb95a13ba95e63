# A client that daemonized after it had connected counted as exited

Found by an independent model tester (`daemonized_client_overwrites_restore.py`), with its own libnbd client.

## Symptom

The child process reconnected after a restore, and wrote its old cache. The client of an unknown forwarder could do the same.

## Cause

`SO_PEERCRED` names only the process that has connected, and its exit was taken for the client's end.

## Fix

An exit no longer ends a client without `generation`, at the splitter or at a failed-over export; see [the decision](../ending-clients.md).

## Test

`test_lost_clients.py` and `test_restore_generations.py`.

## Lost writes

After a storage fault that discards unflushed writes, only clients whose process still ran were refused.

A first attempt made `note_lost_writes` treat an exited client without `generation` as a restore does. But after an application had ended with the fault,
its successor's writes were refused, and a restart without a restore must need no confirmation.

The start time tells the two apart. A daemon that has the cache started after the process that connected, and before the fault was noticed. Such a process is now stale, and a later one is not.
An unrelated process of that period, or an application that restarted before the splitter noticed the fault, needs one more restart.
Test: `test_shutdown_of_the_file_system_refuses_a_daemon_with_unflushed_writes`.

## Open: a restarted forwarder

An unknown forwarder is restarted after the fault, and its client reconnects with its cache. `test_shutdown_of_the_file_system_refuses_the_client_of_a_restarted_forwarder` is the expected failure.

The manual of 0.6.0 promises that a process on the Unix socket needs only a restart after such a fault. No refusal can keep that promise. Take one program that writes what a socket from an older process tells it, and restart it after the fault:

1. The older process sends queries, and has no cache of the volume. The program is a database server, and must be admitted.
2. The older process sends writes from its cache. The program is a forwarder, and must be refused.

The splitter sees the same credentials, start time, descriptors and NBD requests in both. The handshake of a client without `generation` has no field that outlasts a connection, and the server cannot make a client send one.
So the outcomes are equal, and these remain:

| Option | Result |
|---|---|
| Refuse both until `forget_clients` | The first attempt above. It fixes this bug, and breaks the promise: every plain client that has ended with its storage stays read-only after its restart. |
| Refuse a process that has a connection to an older one | Not built. That is nearly every service, through journald, libvirt or its own clients. |
| Sync every write of a client without `generation` | Not built. Nothing is lost then, but every such client gets the cost of `write_through`, which an operator can already choose. |
| Refuse forwarders by name (kept) | It misses an unknown one. |
