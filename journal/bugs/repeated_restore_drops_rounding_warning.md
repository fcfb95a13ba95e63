# A repeated rollback or failover lost the warning of a rounded time

Found by an independent model tester (`repeated_restore_drops_rounding_warning.py`).

**Symptom.** A retry lacked `earlier_by_seconds` and its warning. A failover that was repeated after a failback with the same `operation_id` got the failback's result.

**Cause.** The stored command had only the id and the workflow's result.

**Fix.** It also has the operation and the rounding. **Cost.** Three fields in etcd.

**Test.** `test_repeated_request_has_the_warning_of_its_rounded_time`.
