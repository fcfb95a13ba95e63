# Open: a client that daemonizes after it has connected counts as exited

Found by an independent model tester (`daemonized_client_overwrites_restore.py`), with its own libnbd client. Debian's `nbd-client` does not reconnect.

## Symptom

The child process reconnected after a restore, and wrote its old cache.

## Cause

`SO_PEERCRED` names only the process that has connected.

## Attempt

A prototype recorded the client as unknown when a write arrived after that process had exited. Nothing then shows the end of the client, so after the
daemon's exit and a failback, a new `qemu-io` got `EPERM`. That would also follow each restart of the splitter under `nbd-client`, whose process passes its socket
to the kernel and exits. It also misses a daemon that is idle until the splitter is killed. It was not kept.

## Test

`test_lost_clients.py`, as an expected failure.
