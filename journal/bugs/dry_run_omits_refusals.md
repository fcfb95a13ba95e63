# `--dry-run` printed plans of commands that would be refused

**Symptom.** It described, for example, the failback of a group that was not failed over, or the removal of an unknown volume. The command line asked its question, and was refused afterwards.

**Cause.** The checks were inside the handlers' transactions, which a plan does not run.

**Fix.** Each plan calls its handler's checks, on a discarded draft where they need one. A repeated `operation_id` skips them, as it does in the handler.
The refusals that hosts return during a rollback or failback need the committed intent, so no plan has them.
The usual one, a connected client, is now a warning of the rollback's plan. A refusal would be wrong, because operators read the plan before they stop their applications.
A volume that its host reports as refused or missing is a warning too, because the report can precede a repair. A failback warns only of a missing one, since it overwrites a refused disk.
The report has one state for both, so the plan tells them apart by the problem's text.

**Test.** `test_dry_run_has_the_refusals_of_its_command`, `test_rollback_and_failback_name_their_clients`, `test_dry_runs_name_a_missing_volume` and `test_dry_run_of_a_failback_accepts_a_refused_disk`.

**Cost.** The plan of a rollback takes 2 s longer while a client is connected, and up to 3 s while the source site is silent.
