# Small faults of commands

Leads of model testers, who saw each once or by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cluster up` was silent for 5 minutes with an unusable archive | It retried every refusal of `group create`, because hosts register late | It waits for the hosts first, and gives the archive three attempts. Every wait logs its cause after 15 s. | `test_up_fails_without_its_timeout_if_the_archive_is_unusable` |
| `--pre` ran for a bookmark whose name existed | Only the creation checked the name | A listing of up to 1 s precedes it | `test_hooks_do_not_run_for_a_name_that_exists` |
| A `plan run` with a wrong `--report` was resumed later with its old `--at` | The progress file preceded the check of that path | It follows it | `test_run_that_fails_before_its_first_step_is_not_resumed` |
| `plan test` passed although its image was revoked | It ignored the result of `image close` | The step fails, as in `bisect` | `test_drill_fails_if_its_image_is_revoked` |
| A switchover plan stopped production of a paused group, or of one that had failed over from its target, and was then refused | `switchover_ready` lacked the command's checks of the group's state, and the plan ignored the direction | Both have them. A dry run would refuse the clients that `stop` disconnects. | `test_switchover_plan_that_will_be_refused_stops_nothing` |
| A tier started all its groups at once, against 256 API connections | It did not use the limit of `--all` | 96 at a time | None |
| `bisect` left an image open if an appliance died | `image close` is not repeated by the client | It is repeated once | None |
| An imported group reported that its failover was impossible | Only the journal's points counted | The status reads the imported archive | `test_new_site_imports_the_archive_and_starts_a_separate_history` |
| `bookmark hold` could go to a direction that has the name only in an archive | Equal points chose the active direction | The stored bookmark wins | `HoldSkipsTheDirectionThatHasTheBookmarkOnlyInAnArchive` |
