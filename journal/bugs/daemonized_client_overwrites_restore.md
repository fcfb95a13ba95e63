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

## Open: lost writes

After a storage fault that discards unflushed writes, only clients whose process still runs are refused. A daemon's new connection looks like that of a restarted application.
`test_shutdown_of_the_file_system_refuses_a_daemon_with_unflushed_writes` is an expected failure.

An attempt made `note_lost_writes` treat an exited client without `generation` as a restore does. That test then passed. But after an application had ended with the fault,
its successor's writes were refused, and `ExitedProcessesShareAnEntryThatOnlyARestoreMakesStale` failed. A restart without a restore must need no confirmation, so it was not merged.
