# A late copy replaces the running copy of a restored, failed-over group

Found by an independent model tester.

**Symptom.** An appliance that was left out of a site restore became the primary. A flushed write was lost, and the in-sync copies had different data.
With an equal view, the late copy never caught up.

**Cause.** A failed-over epoch was the view's number, and a restored etcd repeats views. So different batches had equal positions. The late copy was abandoned only
if its epoch was lower, which never holds for a later view of a failed-over group.

**Fix.** An epoch has 16 random bits below the view. A copy with a later view is abandoned if a running copy, or a member that has committed the epoch, is in an epoch that it lacks.
A salvage [limits that rule](lost_copy_displaces_current_copy.md).
Comparing term identifiers was rejected, because trimming removes them from the summary.

**Test.** `test_late_copy_keeps_the_writes_of_a_restored_failover`, also with a restart of every appliance.

**Cost.** No format changes. A repeated view still repeats its epoch with a probability of 1 in 65,536, and always from a stream's view 32,768 on.
