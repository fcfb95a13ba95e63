# Rolling back some volumes

A revert record applies to a whole stream, and a stream holds volumes of several databases.

| Option | Outcome |
|---|---|
| A revert record per volume | Not built. It changes the journal's format and every reader. |
| Resync each host as soon as it has finished | Wrong: a point could hold one host's restored volumes and another's unrestored ones. |
| Keep the ranges closed until every host has finished, and then resync (kept) | The restored blocks cross the link twice, and the gap lasts until they are back. |

## Synchronous groups

They were refused at first. A suspended stream had no sync session, so its other volumes would stall. And once one host had begun a
new session, the final point would mix its restored volumes with another host's earlier session.

| Option | Outcome |
|---|---|
| End the sessions, and acknowledge nothing until every stream has a new one | Not built. The other databases stall for the whole resync. |
| Acknowledge asynchronously meanwhile | Not built. It breaks the mode's promise without the operator's choice. |
| Resync inside the sessions, and let a failover undo it (kept) | No new format or request. The coordinator copies the earlier blocks into the stream, in a generation that offers no point. Such a failover takes longer, by the bytes that were resynced. |

The resync belongs to the host's round, and not to the time after it. Otherwise a client could get an acknowledgement on top of an
incomplete image, and the repair after a crash would copy the journal's older blocks over the restored ones.

The mode could not change during the rollback at first. A link cut then blocked the other volumes with no remedy. After a change to
asynchronous mode, the heads are no consistent cut, so a failover keeps undoing the rollback until the next point is offered.

A failover cannot undo the stream of an excluded host whose copies are all down. Undoing it later would race with that host's
splitter after a failback. So `volume accept --keep recovery` refuses its restored volumes, and names the rollback that repairs them.
Its salvage image serves for the other volumes' last writes, and omits the restored volumes.
