# A directory that a burst had filled never resumed

**Found by** a model tester.

**Symptom.** Six overwrites of an 80 MiB volume filled a 450 MiB file system. After 8 times the retention, nothing had expired and no later write was archived.

**Cause.** A log expires only below a stored snapshot. Snapshot points were always the latest point, which the stopped uploads never reached, and no space was left for a snapshot.

**Fix.** Uploads [leave room](../archive-log-expiry.md) for the next snapshots, and the newest archived point becomes a snapshot point when they stop.

**A regression.** A second model tester filled the directory while a host was down. The newest archived position was then inside that gap, became the floor, and expired the last point before it.
It now becomes a snapshot point only if every stream's last archived range contains it (`test_store_that_fills_during_a_gap_keeps_its_newest_point`).

**Another one.** Each stream reserved a whole upload of 64 MiB even when idle, so eight empty volumes stopped the uploads to an empty directory of 400 MiB. The reserve now covers only a pending upload (`test_idle_streams_reserve_no_space_in_the_store`).

**Remaining.** A directory that fills during a gap does not resume by itself. Nor does one that hosts with unequal rates have filled: the space is shared by bytes instead of by GSN, so the slower stream gets ahead of the archived point and takes all of it. The reserve ignores other groups and programs, and a bucket reports no free space. A directory that is already full needs space for one snapshot.

**Test.** `test_store_that_a_burst_has_filled_resumes`, `FloorReachesAnInsertedPoint`.
