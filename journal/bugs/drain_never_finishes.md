# Procedures of the manual had no way forward

Found by an independent model tester: the third to fifth parts of `restored_site_status_and_procedure_gaps`. None loses data.

| Trigger | Cause | Fix |
|---|---|---|
| `appliance drain` with as many appliances as copies exits with 0, and the copies never move. | No appliance can take them. | The result has a warning with the remedy. A refusal would break the use of a drain to move roles before maintenance. |
| After a rebuild of the recovery site, `group delete` does not find a group that `group list` shows. | Only the source site has it. | Its reason says to create it again first. The manual also says that its mode and settings must be given again. |
| After such a rebuild, the group is created again and deleted at once. The source site keeps the earlier group. | It removes that group when it sees the replacement, and the tombstone names only the new one. | `group delete` waits up to 10 s for the replacement, and otherwise needs `--force`. A tombstone for the earlier group would also erase its copies, which the rebuild keeps. |
| After such a rebuild, `group create` or `volume add` accepts a volume of a group that only the source site has, and never replicates it. Found by reading. | The check used only the recovery site's groups. | It also fetches those groups from the source site, and refuses with the remedy. |

The tests are in `test_command_interference.py`. There is no other cost.
