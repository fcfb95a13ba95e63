# A backlog almost stopped the rebuilds and moves that would have ended it

**Found by** a model reviewer from the code, and then in the full-size run of 6cefa399.

**Symptom.** During a catch-up, two moves of under 600 MB took 85 and 95 s, between appliances whose disks were half idle. Without a backlog, one of 830 MB took 22 s.

**Cause.** One stream that committed 1 s after its time label reduced every backfill of its appliances to one message of 64 KiB, wherever the backlog came from.

**Fix.** Backfills yield only on a disk whose appends take over 100 ms, and keep a fifth of the append rate even there. See [the decision](../slow-appliances.md#backfills).

**Tests.** `LateRebuildTest`, `BackfillSchedulerTest`.
