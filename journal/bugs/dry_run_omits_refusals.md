# `--dry-run` printed plans of commands that would be refused

**Symptom.** It described, for example, the failback of a group that was not failed over, or the removal of an unknown volume. The command line asked its question, and was refused afterwards.

**Cause.** The checks were inside the handlers' transactions, which a plan does not run.

**Fix.** Each plan calls its handler's checks, on a discarded draft where they need one. A repeated `operation_id` skips them, as it does in the handler.
The refusals that hosts return during a rollback or failback need the committed intent, so no plan has them.
The usual one, a connected client, is now a warning of the rollback's plan. A refusal would be wrong, because operators read the plan before they stop their applications.

**Test.** `test_dry_run_has_the_refusals_of_its_command` and `test_rollback_and_failback_name_their_clients`.

**Cost.** The plan of a rollback takes 2 s longer while a client is connected, and up to 3 s while the source site is silent.
