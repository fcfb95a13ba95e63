# A reuse that an earlier build has archived hides the later points

Found by an independent model reviewer.

**Symptom.** A build from before [lost histories](restored_site_reuses_archived_points.md) archived a reused term, restarted the log, and then archived a bookmark of a later term, which exported the right bytes.
After an upgrade of the recovery appliance, `archive export` refused that bookmark and its GSN. Its time still gave the right bytes, and uploads resumed in a new term.
An archive of the same build without a reuse was unaffected. Version 0.5.0 has no archive.

**Cause.** `detect_lost_history` finds the term with another identifier, and assumes that the lost history extends to the end of the archived log. The earlier build did not record where it had restarted the log.

**Open.** Skipping the detection if the last terms have one identifier would again export the lost bytes at the reused GSNs. Ending the lost history at the log's restart was not tried.

**Test.** `PointsArchivedAfterAnUnrecordedReuseAreNotReused` is an expected failure.
