# Transient write errors revoked a test image

**Symptom.** The disk of the only copy failed writes for some seconds. Production's streams recovered, but an intact test image was
revoked "because no copy has its writes". One of 1,501 simulation seeds found it before any release had child streams.

**Cause.** After three I/O errors, a copy that cannot be opened counts as damaged. A parent then waits for the operator and is reopened
meanwhile, but the child of a test image is given up at once.

**Fix.** I/O errors never make the only member of a child count as damaged. Its unreadable sectors are masked, and appear as corruption.

**Test.** `ChildDamageTest.WriteErrorsOfTheOnlyMemberRevokeNoImage` in `recovery_test`, which failed before the fix.
