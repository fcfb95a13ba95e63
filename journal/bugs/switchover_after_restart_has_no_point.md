# A switchover just after a restart failed with "point=0.0 is not offered"

**Symptom.** `switchover` exited with 3 if it followed a restart of the journal's appliances at once. A repetition succeeded.

**Cause.** The command waits up to 10 s for its preconditions, which did not include a known point. A new coordinator passed them before the copies had reported,
and then could not pin the latest point.

**Fix.** A known point is a precondition of a planned switchover. It is not in `list_standby_problems`, which also gates the activation of a switchover that has begun.

**Test.** `test_switchover_after_restart`. Two of its four cases failed before.
