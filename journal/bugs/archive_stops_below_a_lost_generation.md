# The archive stops silently after a restore, if it has a later generation

**Symptom.** A site was restored from a backup that preceded a failover, and production continued in the earlier generation. Nothing was uploaded any more, but the health was `ok`, `latest_point` advanced,
and `archive export --at latest` gave the abandoned history without a warning.

**Cause.** The log restarts only above the archive's last GSN, and the archiver waited for that without a report. The status took the lost history's coverage for the journal's.

**Fix.** At first, uploads failed with a reason, and the operator gave the group another URL. The group now [forks](../archive-forks.md), so it resumes at the same URL.

**Test.** `test_archive_continues_after_a_restore_has_lost_a_failover`.
