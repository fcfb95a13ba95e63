# A commit succeeds although the etcd that took it is gone

Found by the simulation.

**Symptom.** etcd ran on a snapshot for a moment, and returned with its data. A copy then had a later view than etcd, and asked for `site recover`.

**Cause.** From the log: the view was committed to the snapshot. The mirror waited for that revision, reloaded the right etcd, and reported success
without having the write.

**Fix.** The commit fails as unavailable if the mirror, or its first written key, has a lower revision. It also fails if that key is absent after a reload,
which covers a lost creation when the other cluster has reached the revision.

**Test.** `ControlMirrorTest.CommitFailsIfTheClusterThatTookItWasReplaced`.
