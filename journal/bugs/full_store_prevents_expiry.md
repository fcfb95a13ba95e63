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
