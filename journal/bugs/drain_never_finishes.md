# Two procedures of the manual had no way forward

Found by an independent model tester: the third to fifth parts of `restored_site_status_and_procedure_gaps`. Neither loses data.

| Trigger | Cause | Fix |
|---|---|---|
| `appliance drain` with as many appliances as copies exits with 0, and the copies never move. | No appliance can take them. | The result has a warning with the remedy. A refusal would break the use of a drain to move roles before maintenance. |
| After a rebuild of the recovery site, `group delete` does not find a group that `group list` shows. | Only the source site has it. | Its reason says to create it again first. The manual also says that its mode and settings must be given again. |

The tests are in `test_command_interference.py`. There is no cost.

**Open.** The test once deleted the new group 40 ms after its creation. The source site never saw the replacement, and kept the earlier group. That order is a
case of the test that is expected to fail, and the manual says to wait. A tombstone would have to end every earlier group of its name.
