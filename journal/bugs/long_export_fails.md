# A long export failed

Found by reading, and by a model's comparison with the S3 reference.

**Symptom.** An export failed if it outlasted the deletion of superseded objects, or its session token.

**Cause.** It read each manifest once, and its credentials only from the environment.

**Fix.** After a missing object it reads the manifest again, and repeats that stream if the image now has other spans. `--s3-settings-file` is read before each request, as on an appliance.

**Limit.** The point itself can expire meanwhile. A reader cannot prevent that, since it may lack the permission to write; a hold or a lock does.

**Tests.** `ExportContinuesAfterItsObjectsAreReplaced` and `test_export_reads_renewed_credentials`.
