# A restored site served an old `latest` without a warning

**Symptom.** The source site was lost, and the recovery site was restored from a backup. `point list` offered the archive's newer points, but `failover` served the backup's newest one without a warning.

**Cause.** `resolve_in_archive` consulted the archive for `latest` only if the journal had no point.

**Fix.** `latest` has a warning that names the archive's newest point if that exceeds the journal's. The archiver remembers the end of the definition, so the usual case needs no request to the store.
Before it has read the definition, a command waits up to 3 s for the archive, and then warns that it could not check. Serving the archived point unasked was rejected: the archive can list a point that the journal has just withdrawn.

**Test.** `test_latest_warns_of_newer_archived_points`.
