# Locks, key rotation and the scrub

## Problem

One admin certificate could delete a group's history, and the bucket's credentials its archive. Nothing noticed a lost object, although every
later point could depend on it.

## Options

Only the chosen designs were built. The others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| An object's lock | The group's deadline | Its expected expiry, renewed while it is needed. That stores less, but whoever stops the appliances can then delete everything before the deadline. |
| Garbage under a lock | Skip what was created during a lock that has not ended | Trying each DELETE: about 22,000 refused requests per stream and locked day, in every pass. No deletion at all: a lock that is extended daily would never free anything. |
| `volume remove` under a lock | Only for a volume that is not replicated, with a hold until the deadline | Always refusing: one dead host would stop all points until the deadline. |
| Streams of removed volumes | The coordinator opens their writers, and runs the same upkeep | Separate passes for their locks and their scrub. |
| Distributing a new key | Append it to every appliance's key file first | etcd: its backups would hold the key. The archive: the leaked key would open the new one. Fetching from peers: a request that returns keys. |
| Changing the key file | An append | A rename, which needs write access to `/etc/tidemark`. |
| A damaged span | Mark it, and plan without it | Removing it: one bit of a base would withdraw weeks of points, and an object that only seemed absent would be deleted. |
| The scrub's pace | Intervals that grow with the stream's age | A fixed rate: 1 MiB/s is 90 GB of downloads per day, also for a stream of 1 GB. |

## Wrong guesses

- Retaining a rotated key's last manifest does not suffice. A snapshot under the new key let expiry delete the log that this manifest needs.
- Manifests encoded their difference from a checkpoint by span identifier, so a mark on an old span would not have been stored.
- Extending a lock first waited for the running uploads. A base takes hours, during which nothing older would have been locked.

## Not built

- [Uploading a damaged log again](bugs/damaged_log_is_not_uploaded_again.md) while the journal still has it.
