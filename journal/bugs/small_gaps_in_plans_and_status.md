# Omissions of plans, dialogs and the status

These were leads of independent model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore with a stopped host, the only reason was "lag is unknown" | A stopped host normally delays no point, so it had no reason | It has one while the lag is unknown | `NamesAStoppedHostWhileTheLagIsUnknown` |
| A plan's command survived SIGKILL of the plan, and ran beside the resumed plan's copy | Only the plan enforced the timeout | A second shell kills the command's process group when a pipe from the plan closes | `test_killed_plan_leaves_no_command_running` |
| The question of `plan run` lacked the failover's warnings | The dry run's result was discarded | The question has them | `test_question_of_a_plan_has_the_warnings_of_its_failover` |
| The plan and the status advised `--exclude-host` of the only host | They did not count the hosts | They omit that advice | The same |
| A dialog that was edited after a 5xx reused its `operation_id` | There was one identifier per dialog | There is one per request. The base revision stays, so an edited request conflicts with an earlier one that took effect | `test_edited_request_after_an_unknown_outcome_is_another_change` |
| A second sign-in left the first tab showing its earlier role | The role was read once | The tab reloads | `test_sign_in_in_another_tab_updates_the_role` |

Passing the plan file's lock to its commands was rejected: a server that a command starts would hold it for good. `PR_SET_PDEATHSIG` would kill only the shell, not its children.

Three leads were judged, by reading, to be no bugs:

- `rollback db --volume data wal` takes `wal` for a second group. `--volume` takes one value, as its help shows. The plan names the volume that it restores and the unknown group, and the exit status is 1.
- `--bandwidth-limit 0MB/s` is refused, although `0` means unlimited. It could equally mean that nothing may be sent, so the refusal is the safe reading.
- A `failback` with a connected client copies before it refuses. Its first passes run while the recovery site serves, as with `--prepare`, and the error says what remains in progress.
