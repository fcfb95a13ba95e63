# Commands destroyed points and broke clients unasked

## Symptom

`bookmark delete` destroyed a trimmed point. `failover --planned`, a repeated `failover --at` and `image close` gave connected clients
EPERM or EIO. `appliance remove` promised to rebuild an only copy. A browser whose clock was behind called a 20 s old point "0 ms old".

## Cause

Each client decided whether to ask, and wrote the question without the state that the server has.

## Fix

[One guard on the server](../command-guard.md). Removing an only copy is refused.

## Test

`test_command_guard.py`; `test_dialog_names_connected_clients_and_needs_force` in `test_dashboard_operations.py`;
`test_age_in_the_failover_dialog_ignores_the_clock_of_the_browser` in `test_dashboard_failover.py`.
