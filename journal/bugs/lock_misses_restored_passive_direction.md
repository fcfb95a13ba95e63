# A lock missed a restored passive direction

**Found by** a model tester.

**Symptom.** After a switchover and a restore of the passive direction's site, `group lock` returned `objects_locked`, and that direction's objects could be deleted.

**Cause.** Only writers locked objects. A direction that is behind its directory opens none until it has a new point, which a passive one never gets. The command and the status also looked only at the active direction.

**Fix.** The coordinator locks every object of a directory that it may not write, once an observation has found no other writer. Each direction reports its lock to the other, and the command and the status use the earlier deadline.
Forking without a new point was rejected: the fork would hide the parent's newer points.

**Cost.** That lock also keeps the directory's garbage. `group lock` waits its full 30 s if the other direction cannot confirm.

**Remaining.** Until production switches back, that directory neither expires nor is scrubbed, like a fork's parent, and the health is `warning`.

**Test.** `test_lock_reaches_a_passive_direction_that_is_behind_its_archive`, `test_lock_is_not_reported_until_the_passive_direction_has_it`.
