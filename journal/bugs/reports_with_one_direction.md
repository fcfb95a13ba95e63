# Lists and lookups were wrong about the other direction

Found by an independent model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The dashboard's Delete on a failed bookmark deleted the valid one of that name | A request has only the name, and rows with a state were exempt from the check for a duplicate | Only the row that the name selects has enabled buttons | `test_failed_bookmark_cannot_delete_a_valid_one_of_its_name` |
| A group "did not exist" while its only direction was down, and `group check` said "there are no groups" | A name that no answer listed went to the forward direction | Without an answer of the reverse direction, `not_found` becomes `unavailable`. An empty, incomplete list is `unknown` | `test_group_is_unknown_while_its_only_direction_is_down`, `GroupIsNotFoundOnlyIfTheReverseDirectionAnswers` |
| After a switchover without the other site, the dashboard had no history | A list failed without the active direction | Until that direction has a known point, the list has the passive direction's entries, and `list_unconfirmed` | `test_switchover_without_the_source_site_lists_the_surviving_history` |

**Rejected.** Listing the passive direction whenever the active one is down: the list would omit the newest history and still exit with 0. That error names `--direction` instead.
A fallback in the dashboard: each of its five queries would first wait for the active direction's timeout.

**Cost.** While the whole reverse direction is down, a mistyped group name is reported as `unavailable`.
