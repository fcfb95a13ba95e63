# A consistent bookmark of several groups

## Problem

Each group has its own sequencer, and granted its bookmark's point at another time. So the bookmarks could have a write of one group without the
write of another that it depended on.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Grant, and check that no write was granted in between | It never succeeds under load. |
| Hold the sequencers' grants | An asynchronous write is acknowledged without a GSN after 70 ms, so one slow group would cause a gap in all. A group's only host also grants synchronously, and cannot wait. |
| **Hold the admission of new writes at the hosts** | |

One source appliance runs both phases, so the hold does not include the link or the operator's machine. A hold expires after 1 s. No promise depends on
that time: each host confirms that it still had the hold after the grant, and otherwise its group is not reported as consistent.

## Result

With `TIDEMARK_BOOKMARK_COUNT=1000`, `test_group_bookmarks.py` took 1,000 bookmarks of two groups under dependent writes. All were reported as consistent,
and none violated the order. The delay of the writes was not measured.
