# A delayed report caused a false site conflict

**Symptom.** After a failover and a switchover during a short link cut, the health was critical, although the old site had no client.

**Cause.** A host reports the age of its last write. The coordinator counted that age from the report's arrival, so a report that the link had held made
the write look later than the switchover.

**Fix.** The age counts from the earliest time at which the report can have been built. The hosts are restored only after a report with such a bound.

**Test.** `test_report_from_before_a_link_cut_causes_no_conflict` in `test_switchover.py`.
