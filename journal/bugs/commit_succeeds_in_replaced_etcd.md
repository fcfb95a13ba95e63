# A commit succeeds although the etcd that took it is gone

Found by the simulation.

**Symptom.** etcd ran on a snapshot for a moment, and returned with its data. A copy then had a later view than etcd, and asked for `site recover`.

**Cause.** From the log: the view was committed to the snapshot. The mirror waited for that revision, reloaded the right etcd, and reported success
without having the write.

**Fix.** The commit fails as unavailable if the mirror, or its first written key, has a lower revision. It also fails if that key is absent after a reload,
which covers a lost creation when the other cluster has reached the revision, or if the key has that revision with another value.

**Open.** If the other cluster writes that key at a later revision, the commit counts as overwritten, and succeeds. I tried to fail every such commit after a reload. The test still failed, because the watch
resumes on a cluster that has only later revisions. Failing after every interrupted watch would also fail commits in each ordinary election. `CommitFailsIfTheReplacementWritesItsKeyLater` is the expected failure.

**Test.** `ControlMirrorTest.CommitFailsIfTheClusterThatTookItWasReplaced`.
