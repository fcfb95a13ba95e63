# A command failed on an appliance that was cut off while it ran

Found by one CI run of `test_appliance_that_all_peers_reject_gives_up_its_roles_and_commands`: `bookmark create` ended with an unknown outcome, although two of three appliances and etcd were healthy.

**Cause.** An appliance that did not reach the coordinator sent the client elsewhere only if no attempt had begun. After one that had, it reported `unavailable`, and the client gave up, although the command is repeatable.
So did any change whose appliance lost etcd after the client's readiness check. The client also moved only once, so two cut-off appliances could fail a command.

**Fix.** The error says that the appliance is cut off. The client then tries each other ready appliance of the site. If all fail, it still reports the unknown outcome.
Changing the code to `wrong_node` was rejected: a relaying appliance takes that code to mean that nothing has begun, and a client of 0.6.0 would wait twice during an outage of etcd.

**Cost.** If etcd fails after the readiness check, the command fails after two routing timeouts of 8 s instead of one.

**Not fixed.** A coordinator that has lost etcd and all peers does not learn that it is replaced, so a command that waits there ends only with its `--timeout`.

**Test.** `test_command_moves_to_another_appliance_if_its_own_is_cut_off_meanwhile`.
