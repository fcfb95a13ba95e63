# The copies on a full recovery disk were never replaced

**Found by** the first run of `scripts/check-faults recovery-disks`, in which another program fills one of three recovery disks.

**Symptom.** The standby took the new writes, but the streams kept one complete copy for as long as the disk was full, although the third appliance had room.
Meanwhile the whole group refused test images and held bookmarks.

**Cause.** The placement replaced a backup on a reachable appliance only if that was unfit, or if the primary had excluded it as slow or cut off. A full disk is neither: its probe succeeds, and its sessions end with an error at once.

**Fix.** A copy that is outside the in-sync set, on a disk that has been full for 30 s, counts as a late backup. So the same limits apply: another appliance must have spare space, the site must not be backlogged,
and at most one appliance in eight is evicted. On a site whose disks all fill, nothing moves.

**Not changed.** Kept points are still dropped as the disk fills. Until it is full, the coordinator cannot tell another program's data from a disk that is too small.

**Tests.** `test_copies_leave_a_disk_that_stays_full` timed out after 180 s before, and passes in 42 s. `test_one_faulty_recovery_disk_stops_nothing` runs the harness.

**Cost.** A rebuild, and the balancer returns no copy to that appliance for 30 minutes.
