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

If an unknown forwarder is restarted after the fault, the splitter sees one exit, and then a process that started after the fault. A restarted application gives exactly the same observations,
so refusing one refuses the other. Known forwarders are refused by name. `test_shutdown_of_the_file_system_refuses_the_client_of_a_restarted_forwarder` is an expected failure.
