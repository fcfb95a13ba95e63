# Automatic holds are planned by stream

## Problem

A model tester found holds that were skipped, that excluded a host permanently, or that lacked their volume. Each caller planned from the group's latest point and a set of hosts, once.

## Decision

A caller names streams, and `hold_stream_contents` holds their newest content. Progress is recorded per stream, and a hold gains the hosts that cover its point later.

| Option | Outcome |
|---|---|
| Delay a hold until every host has covered its point | Rejected: a silent host would delay it, and the status reason, without a bound. |
| Name the existing `before-exclusion` bookmark, as `volume accept` did | Rejected: it expires 24 h after the removal or the resync, also under a lock. |
| Never end a resync hold under a lock | Rejected: a splitter that restarts without end would reach the limit of 256 automatic holds, which refuses `rollback`, and the lock forbids deleting them. |
| Raise the limit of 16 for the group | Rejected: one host's restarts would still end the only hold of another. |

## Limits

If a lagging host has a gap before the held point, the all-host hold stays at the point that was latest when the resync arrived. Later all-host points before the gap follow `retention`.
