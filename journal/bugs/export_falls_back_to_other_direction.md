# An export silently took the other direction's last point

**Symptom.** After a switchover and the loss of one stream's manifests, `archive export --at latest` exported the data from before the switchover, without a warning.

**Cause.** A stream without a manifest reads as empty, so its direction had no point. `select_point` also discarded one direction's error once the other had resolved.

**Fix.** The export warns if another direction defines a newer point for `latest` or the bookmark, if a newer layout has a stream without a manifest, or if a direction is unreadable.
It does not fail, because the archive looks the same before a new direction's first upload.

**Test.** `test_export_reports_a_stream_without_manifests`.
