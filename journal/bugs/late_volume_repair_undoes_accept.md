# A late mount made the synchronous repair undo `volume accept --keep production`

Found by an independent model tester, in 4 of 4 runs. It is a regression of [recording without a volume](missing_volume_blocks_synchronous_host.md).

**Symptom.** The host restarted during the comparison after the acceptance, and another volume was written before the accepted one was mounted. The repair then
wrote the recovery copy's content over the accepted content, which was in no point.

**Cause.** A session that ended after the start of a full resync counted as proof that the resync had ended. A session can now continue without the volume.

**Fix.** For a volume that has missed an epoch, the proof is a coverage range that began after that start. An incomplete recording opens none. This also covers
the full resyncs after a lost history and after an exclusion.

A second tester broke the first fix (`second_restart_repair_undoes_accept`): once the volume had joined an epoch, another restart forgot its absence. Joining
now moves the start of the unfinished resync past those sessions.

**Test.** `test_accepted_content_survives_a_late_mount_during_its_comparison`.

**Cost.** None.
