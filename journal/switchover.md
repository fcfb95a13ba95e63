# Switching sites

## Problem

After a failover, production ran on the appliances and no second site had its writes. A group's specification belongs to its journal's site, so
reversing replication means starting a group whose owner may be the site that is lost.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| How is the reverse group activated without its owner? | The source coordinator edits its copy of the specification. Two writers would need a merge, and hosts refuse older revisions. | The standby runs in its next generation in advance, so activation is one field of the ordering record. |
| How do generations stay apart? | The maximum of both plus one. A failover raises the active generation while the standby's owner is unreachable. | A pair epoch in the top 11 bits. It limits a group to about 2,040 changes, and lets a point name its direction. |
| How does the standby offer no points? | Offer and hide them. Listing, failover, thinning and the archive would each need the activation's GSN, which a lost site may never report. | Standby hosts open no range. A range then also proves the activation. |
| How does a returning site rejoin? | Apply the reverse journal's changes to its disks. A block that diverged there, and is unchanged in that journal, would stay wrong. | An ordinary failback, and then a local comparison. It reads the disks twice and sends the failed-over writes twice, but needs no new salvage code. |
| What does a takeover write under? | A new generation, which the unreachable owner may have used. | No GSN at all, until the owner accepts it. |
| What happens if both sites have written? | Fence one at once. That stops a production which may be the right one. | Both continue, with critical health, until the operator chooses. |

The first design fenced before the last copy round. Here the copy and its replication precede the demotion, so a standby that fails meanwhile cancels
the switchover instead of leaving no writable site.

## Checks

The model has 209,023 states for four planned switchovers, and 890,728 for any three of switchover, failover and takeover. It found no error in the
planners, and it fails if the drain, the copy, the confirmation or the fence is skipped. It merges each site's hosts with their coordinator, and has no pins.

## What failed

The simulation found these, all outside the model:

- A superseded direction replicated its writes as soon as the link returned. Its failback then found no difference, and deleted the empty salvage image, so
  the writes that the operator had not chosen were only in ordinary history. Its newest point is now held; without one, the salvage image is kept.
- The new site was lost after its first point, but before the old site had stored its own demotion. The failover worked, but the switchover back was never ready.
  A planned activation now waits up to 5 s for that. The window remains if the link is down for longer, returns, and the new site is lost within a few round trips.
- Records with a protobuf map were compared by their serialized bytes, which made seeds irreproducible.
