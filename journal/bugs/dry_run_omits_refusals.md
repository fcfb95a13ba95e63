# `--dry-run` printed plans of commands that would be refused

**Symptom.** It described, for example, the failback of a group that was not failed over, or the removal of an unknown volume. The command line asked its question, and was refused afterwards.

**Cause.** The checks were inside the handlers' transactions, which a plan does not run.

**Fix.** Each plan calls its handler's checks, on a discarded draft where they need one. A repeated `operation_id` skips them, as it does in the handler.
The refusals that hosts return during a rollback or failback need the committed intent, so no plan has them.

**Test.** `test_dry_run_has_the_refusals_of_its_command`.
