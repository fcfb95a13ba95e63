# The event log misreported commands

Found by a model tester, on the programs.

**Symptom.** A successful `image close`, `bookmark hold` or `appliance drain` also had an event `failed`. `--destructive` omitted `standby add --overwrite`. An operator's `--limit` counted other groups' events.

**Cause.** The router tried a command in one direction and then in the other, and each attempt was recorded. Destructiveness was a property of the operation alone. The limit was applied before the filter.

**Fix.** The router finds the direction with a query, and then sends one command. The flag `overwrite` makes a request destructive. The API server applies a limited caller's limit last.
Not recording `not_found` would have been simpler, but leaves the `started` event of a destructive command without an end.

**Tests.** `test_successful_image_close_records_no_failure`, `test_command_for_the_other_direction_records_one_outcome`, `test_overwrite_of_a_standby_disk_is_a_destructive_event` and `test_event_limit_of_an_operator_counts_only_its_groups`.

**Cost.** With both directions deployed, one more request for a command that names an image, a salvage image, an appliance or a host.
