# What ends an NBD client

A restore must know which clients may still have a cache. Version 0.5.0 ended a client when its process exited, which is wrong for daemons and forwarders.

| Option | Result |
|---|---|
| Record a client as unknown when a write arrives after its process has exited | Built earlier, and dropped. It misses a daemon that is idle until the splitter is killed. |
| Accept an exit that coincides with the connection's close | Not built. A forwarder that is restarted does exactly that. |
| Accept no exit at all | A `tidemark attach` that died in a power loss would refuse a rollback months later, although its generation already keeps it from writing. |
| Accept an exit only for a client that gives `generation` | Chosen. |

A client without `generation` now ends only by `NBD_CMD_DISC` or a confirmation. After a restore, any process may be its continuation, so all without
`generation` are stale. The cost is one confirmation at the first restore after such a client was killed, which `--forget-clients` gives for the whole group.

- Entries of exited processes are merged, because eight kills would otherwise fill the table, and its overflow entry counts as remote at a power loss.
- A generation that follows lost writes still applies per process. Otherwise an application that restarts after a disk fault would need a command.
- The flag marks the new kind of entry, so those that 0.5.0 stored still end with their process.
- `nbdfuse` sends no `NBD_CMD_DISC` even at an unmount, so the first version refused every rollback under PostgreSQL. It and `fio` never reconnect, and
  are exempt by name. An omission from this list costs a confirmation, where one from the list of forwarders cost data.
- `tidemark-load` never sent `NBD_CMD_DISC`. It has no cache, so it now gives the current generation.

## Snapshots of a whole host

The returning host's files equal those after a reboot, so the source etcd keeps the last process that served a remote client. Comparing it with the state's
last process alone would refuse clients after a run without appliances, or a restore of etcd. So the state lists 32. The check applies only before a
process's first client, so that a clone cannot disconnect the clients of a running host.
