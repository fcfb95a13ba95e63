# A change of volumes takes effect at a granted GSN

## Problem

`volume add`, `grow` and `remove` dated their change at the newest point that the recovery site knew. That protects offered points, but not those in a backlog, which are offered later.
Four scripts of model testers showed bookmarks that lost a volume, got another size, or gained a host whose writes had not been held. The simulation missed them because it drained the backlog first.

## Options

| Option | Result |
|---|---|
| Compare a pending bookmark's volumes when it is resolved | Rejected: it leaves every other point wrong, and fails bookmarks whose data exists. |
| Wait for a current point without a limit | Rejected: a silent host or a missing disk, the usual reasons for a removal, never offers one. |
| Date the change at a new grant | Chosen. The existing intervals of `OfferedPoints` make a gap of what a removed stream never covers. |

A host discards a removed stream's backlog, so a removal first waits for it. The wait ends when the stream has committed any later GSN, and not only when it covers the grant: a resync may never end.
It is bounded by progress instead of by time. After 3 s without progress and without a backlog, the removal holds the host's last point. After 20 s with one, it is refused, unless the stream keeps a volume or the group is paused.
The refusal at first advised `group discard-backlog`. A test of that advice failed: the host still reported a backlog afterwards, so the removal was refused again.

## An outage of the host during the wait

The wait at first ended at the host's first silence, so an outage of 3 s discarded the backlog. It now keeps the last backlog that the host has reported since the wait began, and treats the outage as a stall.
An earlier report does not count, because a dead host's last one would refuse the removal of its volume, which is the usual reason for the command. So a command that begins during an outage still gives up the backlog.

## A failover before the removal's GSN

The removal waits only for its own host, so `latest` can precede it while another host has a backlog.

| Option | Result |
|---|---|
| Wait for every host | Rejected: any silent host would prevent a removal, and `failover --at` would still omit the volume. |
| Serve the removed volume | Rejected: its host has released it, so no failback could return its writes. |
| Name the volume, and hold the failover's point | Chosen. The result derives both from the failover's pin and the bookmarks, so no stored format changes. |

## Without a grant

A removal is refused. The host could not learn of it then anyway. Two alternatives were rejected by reading:

- **End the volume with the current term.** A host that is only cut off continues that term after it has released the volume, so points would have an outdated volume.
- **An option to force it.** It would bring the bug back for the bookmarks that are queued at the source site, which the recovery site cannot know.

A joining volume is in no point, and a failover has fenced every backlog, so those removals need no grant.

## Admission

The first design stored each admission in the source etcd before the grant. That is unnecessary: a change of the mode already treats a joining host as admitted once it has reported a range, and a coordinator
without its report assumes the same. Consistent points now use that rule, and the recovery site admits only streams that were ready before it requested the grant.

## Lost terms

If the source etcd loses the grant's term before any stream has used it, later GSNs could precede the change. The coordinator's state therefore records that term, and its report makes the source site
begin a higher one, as for a pending bookmark. Release 0.6.0 ignores the two fields and is no worse for it, so they need no cluster version.
