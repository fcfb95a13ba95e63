# Rolling back some volumes

A revert record applies to a whole stream, and a stream holds volumes of several databases.

| Option | Outcome |
|---|---|
| A revert record per volume | Not built. It changes the journal's format and every reader. |
| Resync each host as soon as it has finished | Wrong: a point could hold one host's restored volumes and another's unrestored ones. |
| Keep the ranges closed until every host has finished, and then resync (kept) | The restored blocks cross the link twice, and the gap lasts until they are back. |

Synchronous groups are refused. A suspended stream has no sync session, so its other volumes would stall. And once one host had
begun a new session, the final point would mix its restored volumes with another host's earlier session.
