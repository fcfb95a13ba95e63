# Plans, `apply` and dialogs acted on other points, or reported success too early

Found by an independent model tester. Each was a rule that the single command followed, and another interface did not.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The dashboard's batch failover to `10s ago` served a point 13.5 s later than its first plan | Each refresh resolved the text again | The batch returns the resolved time, which the dialog keeps until an edit | `test_batch_failover_keeps_the_moment_of_a_relative_time` |
| A plan or the dashboard applied one group's point number to all | Only `--all` had the check | Both have it | `test_plan_of_several_groups_refuses_a_point_number`, `test_batch_failover_refuses_a_point_number` |
| `--report= --at=good` failed over to the latest point | CLI11 takes the next word for an empty value | The empty value is passed on, and refused | `EmptyValueDoesNotConsumeTheNextArgument` |
| A resumed plan failed a group over again, and reverted its writes | The refusal of an attempt that another command had followed counted as "nothing was done" | A step with `--at` records the group's generation, and keeps a later failover | `test_resumed_plan_keeps_a_failover_that_another_command_has_followed` |
| A plan stopped production, and its failover was then refused | The dry run was made only with `--at` | It is always made, 96 groups at a time | `test_failover_plan_without_a_point_stops_nothing` |
| A drill passed without a volume that was in its initial copy | Nothing compared the image with the group | `image open` names such volumes, and the drill fails | `test_drill_fails_while_a_volume_is_in_its_initial_copy` |
| With a fast source clock, a drill and a failover reported a loss of 0 s instead of 24 s | Only the dry run used the time since the point's arrival | `compute_point_age` serves all three | `test_age_of_a_point_does_not_trust_a_fast_source_clock` |
| A repeated `apply` succeeded during an initial copy, or `sync_pending` | It compared only the definitions | It repeats those commands, and `volume add` awaits a joining volume | `test_repeated_apply_awaits_an_added_volume`, `test_apply_does_not_take_a_pending_mode_for_synchronous` |
| The dashboard disabled a final cut's bookmark | Its point is in no range | Such a point is left to the server | `test_final_cut_of_a_synchronous_failover_can_be_selected` |
| Without the journal's site, the window was 0 s, and there were "no standby hosts" | That site's last report was shown | Both are unknown | `test_switchover_without_the_source_site_shows_the_history_as_unknown` |

A tester of these fixes found two mistakes in that of `apply`. It stopped waiting at a volume's admission, although a silent host delays its first point, and it waited before the removal of that host's volumes, and so for ever.
It now waits for a point, after the removals: `test_repeated_apply_awaits_a_point_after_the_removal_that_allows_it`. An operator's `plan test` now needs upgraded appliances, because 0.6.0 refuses its dry run.

**What remains.** The arrival bounds a point's age only from below, so a fast source clock still hides the lag of a group that keeps receiving old points. A drill therefore also takes `lag_seconds` from the status (`test_drill_in_a_backlog_does_not_trust_a_fast_source_clock`).
A failover does not wait for a status, and its `point_age_seconds` has no such bound yet.

**Cost.** One dry run per group before a plan, and one status per group for a plan with `--at`.
