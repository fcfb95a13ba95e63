# A commit to a restored etcd counts as a success

Found by the simulation's fault `old_etcd`.

**How it showed.** A backup took over in the moment in which etcd was replaced by a snapshot. After the current data had returned, the stream had no primary until a restart.

**Cause.** The transaction's conditions also held in the snapshot, and it was sent before the watch had noticed the restore. Its revision was below the mirror's, so the
mirror seemed to have the outcome already.

**Fix.** A commit whose revision does not exceed the mirror's reloads the mirror, and succeeds only if that adopts the restored etcd.

**Test.** `CommitToARestoredClusterFailsIfTheMirrorRefusesIt`. **Cost.** None.
