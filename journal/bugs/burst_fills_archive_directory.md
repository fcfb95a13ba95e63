# A directory that a burst had filled never resumed

**Found by** a model tester.

**Symptom.** Six overwrites of an 80 MiB volume filled a 450 MiB file system. After 8 times the retention, nothing had expired and no later write was archived.

**Cause.** A log expires only below a stored snapshot. Snapshot points were always the latest point, which the stopped uploads never reached, and no space was left for a snapshot.

**Fix.** Uploads [leave room](../archive-log-expiry.md) for the next snapshots, and the newest archived point becomes a snapshot point when they stop.

**A regression.** A second model tester filled the directory while a host was down. The newest archived position was then inside that gap, became the floor, and expired the last point before it.
It now becomes a snapshot point only if every stream's last archived range contains it (`test_store_that_fills_during_a_gap_keeps_its_newest_point`).

**Another one.** Each stream reserved a whole upload of 64 MiB even when idle, so eight empty volumes stopped the uploads to an empty directory of 400 MiB. The reserve now covers only a pending upload (`test_idle_streams_reserve_no_space_in_the_store`).

**Later fixes.** The floor [can now enter a gap](archived_point_in_a_gap.md), which replaces that guard. [Unequal hosts and several groups](../archive-log-expiry.md#sharing-the-space) share the space.

**Test.** `test_store_that_a_burst_has_filled_resumes`, `FloorReachesAnInsertedPoint`.
