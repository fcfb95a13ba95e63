# After a switchover, the health ignored failing uploads

Found by a model tester.

**Symptom.** The earlier direction's last points were not archived, and the health was `ok`.

**Cause.** A standby direction passes on only its history reasons, which lacked failing and late uploads.

**Fix.** They are history reasons while that direction has a point that is not archived. A direction without history causes no warning.

**Test.** `test_health_reports_unarchived_history_after_a_switchover`.
