# A standby host cannot be replaced

**Found by** a model tester.

**Symptom.** `standby add` with a new pair always failed with "volume names must be unique in a group". So did the standby direction, for good, after it had missed a volume's move between hosts.

**Cause.** The old volume was removed in the draft, but the names were checked against the stored specification.

**Fix.** The selection of volumes reads the group's own volumes from the draft.

**Cost.** None.

**Test.** `test_dead_standby_host_is_replaced_without_the_loss_of_history`.
