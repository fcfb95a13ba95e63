# A full store expired nothing

Found by a model tester.

**Symptom.** Once the archive's file system was full, lowering the retention freed nothing, and archiving never resumed.

**Cause.** An expiry commits a definition and a manifest before it deletes anything, and both need space.

**Fix.** A directory store keeps 4 MiB in its marker file. A commit that gets `ENOSPC` shrinks that file and tries again. Other objects are created only while the reserve is full.

**Wrong guess.** The reserve alone left the test failing. The log that contained the newest snapshot had been merged with the earlier ones, so all of them stayed until the next snapshot, which needed space.
That log now stays unmerged. It costs one more span per snapshot point, and the log before the floor now expires one snapshot interval earlier.

| Rejected | Why |
|---|---|
| Delete first, and commit afterwards | The manifest would offer points whose objects are gone. |
| Let any small object use the reserve | The logs of a light load would empty it. |

**Open.** A bucket has no reserve. Servers report a quota with different statuses, and under versioning or a lock, deleting a reserved object need not free space. It was not tried.

**Test.** `test_full_store_expires_history`, which now also exports a later point.

**Open on S3.** I tried the directory's remedy on MinIO, with its own requests: a reserve object of 4 MiB in a bucket with a quota of 32 MiB. MinIO measures the usage about once a minute, so it accepted 61 MiB of logs before it refused one.
After the deletion of the reserve, a commit of 1,000 bytes was still refused 150 s later. The reserve would need a minute of the site's writes, and S3 reports no free space from which to keep one for the snapshot.
Deleting before the commit would leave listed points without objects. `test_bucket_over_its_quota_expires_history` is an expected failure.

**Open in a directory that others fill.** The reserve for the next snapshot is only an agreement among one appliance's streams. Allocating it as a file would exclude other programs, but writes every byte twice on a file system without `fallocate`. That was not tried.
`test_directory_that_another_program_has_filled_expires_history` is an expected failure.
