# A takeover is a vote

**Problem.** `group takeover` read the state of the hosts and of the journal at their site, and then committed. Either could change in between, and the journal's later guard was a cached reply.
So a site could have [two writable copies or none](bugs/failover_after_takeover_serves_twice.md), and the takeover [missed the mode](bugs/takeover_reverts_mode.md).

**Decision.** Two phases, with the source coordinator's ordering record as the decision. [Both directions](../docs/internals/switchover.md#takeover) describes them. The options were judged by reading; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How the race with the followers ends | The hosts stop following before they vote | Withdrawing a takeover that a host refuses: other hosts may have acknowledged writes by then. |
| Whether a host stores its vote | No: it starts followers and restores only from an assignment, which has the proposal | A field in the group record, which costs a sync of every state file. |
| How the journal learns that its vote has ended | A reply without the identifier, after an empty etcd transaction | Comparing etcd revisions, which start again in a replaced etcd. A timeout, which is the original bug. |
| Who withdraws a proposal | The command, or a task of any coordinator once no command holds the mutex | Completing it in the background: the operator has seen an error, and may have chosen `failover`. |
| Who repeats the operator's choice | Any attempt of the command | A background task, which could end the other site's service long after the command has failed. |
| Nodes of 0.6.0 | A voter without the new field counts as it did in 0.6.0 | A cluster version, which would refuse a disaster recovery during an upgrade, or leave it unsafe until `upgrade finalize`. |

The journal keeps its vote after an accepted takeover until it has demoted itself. Without that, the loss of the source appliance in between would allow the failover again.

**Limits.** `--force` skips a silent journal, which [finds the takeover in etcd](bugs/failover_after_forced_takeover_serves_twice.md). A stored vote has no override: `failover` needs the
source coordinator once to release it, and that runs on the same machines and etcd as the journal.

**Check.** The scenario `takeover_vote` passes 400 of 400 seeds. With the previous `takeover.cpp` and only the racing step, 10 of 64 failed, among them both writable copies and refused takeovers.
Its first version showed neither: it raced within 1 s of the command's start, and a takeover first waits 3 s for the other site.
