# Isolation of groups on the link

## Problem

Beside a group that saturated the link, a quiet one had a lag p99 of 3.0 s during a burst, 1.9 s during the catch-up, 6.7 s during an unpaced overwrite and
2.6 s during a resync, in one run. Its batches above 32 KiB waited in the same TCP connections.

## Options

| Option | Result |
|---|---|
| A fair queue in the relay | Rejected: it needs a second window, which [credits](credits.md) replaced. |
| Connections per group | Rejected: their number would grow with groups times relays times primaries. |
| Classify by the stream's `is_congested` | Rejected: a quiet stream in the shared queue is congested too, and would stay there. |
| Classify by the group's bytes in flight, against their weighted mean | Chosen. In the same four phases: 0.88, 0.36, 0.36 and 0.36 s. A lone group uses the same connections as before. |

The worst phase is a burst, probably its start, when the busy group does not have much in flight yet. A rollback and a test image
did not delay the quiet group before either.

## An old latest point

In one run of `bench/run isolation`, the quiet group's `point list` briefly ended at a point that was 54 s old. The cause is unknown. The latest point never decreased in 5,588 listings
at 1/16 of that scale: one such run, 14 restarts of the recovery coordinator, and 12 drains with 4 restarts of the sequencer.
