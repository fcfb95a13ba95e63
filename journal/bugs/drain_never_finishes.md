# Two procedures of the manual had no way forward

Found by an independent model tester: the third to fifth parts of `restored_site_status_and_procedure_gaps`. Neither loses data.

| Trigger | Cause | Fix |
|---|---|---|
| `appliance drain` with as many appliances as copies exits with 0, and the copies never move. | No appliance can take them. | The result has a warning with the remedy. A refusal would break the use of a drain to move roles before maintenance. |
| After a rebuild of the recovery site, `group delete` does not find a group that `group list` shows. | Only the source site has it. | Its reason says to create it again first. The manual also says that its mode and settings must be given again. |

The tests are in `test_command_interference.py`. There is no cost.
