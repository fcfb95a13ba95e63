# A command that took effect had no event after a crash

Found by an independent model tester.

**Symptom.** The recovery appliance was killed while `group pause` waited for its hosts. The group was paused, and no event named the caller. After a change of coordinator, the only event of an effective command said "failed".

**Cause.** Only destructive commands were recorded before their result.

**Fix.** Every command stores a `started` event before it runs. The transaction that stores the outcome deletes that event, except for a destructive command. An outcome that is unknown is recorded as `unknown`.

| Option | Why not |
|---|---|
| Keep both events | It halves the 1,000 retained commands, and changes what scripts count. |
| Record the start only after a delay, or without waiting for it | A crash within that time still loses the event. |
| Write the event in the command's transaction | Commands have any number of transactions, at either site. |
| Wait for the start without a timeout | Some commands must work without etcd. |

So the event can still be lost if etcd takes over 0.5 s to store it, then commits the command first, and the appliance crashes. `point.reserve` has no start: it commits nothing, and an application may be frozen.

**Test.** `test_command_has_a_stored_event_before_its_outcome` and `test_event_of_an_unknown_outcome_is_no_failure`.

**Cost.** One more etcd commit before each command; destructive commands had it, but did not wait for it.
