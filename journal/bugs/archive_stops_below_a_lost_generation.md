# The archive stops silently after a restore, if it has a later generation

**Symptom.** A site was restored from a backup that preceded a failover, and production continued in the earlier generation. Nothing was uploaded any more, but the health was `ok`, `latest_point` advanced,
and `archive export --at latest` gave the abandoned history without a warning.

**Cause.** The log restarts only above the archive's last GSN, and the archiver waited for that without a report. The status took the lost history's coverage for the journal's.

**Fix.** This is a [lost history](restored_site_reuses_archived_points.md): uploads fail with a reason, `latest_point` is null, and the export warns. The operator gives the group another URL.

**Open.** Resuming at the same URL needs a new generation without a failover, or a second directory for the group; neither was tried.

**Tests.** `test_archive_with_a_later_generation_is_reported_as_failing`. `test_archive_continues_after_a_restore_has_lost_a_failover` is an expected failure.
