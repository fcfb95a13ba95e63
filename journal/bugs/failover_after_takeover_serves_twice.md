# A takeover and a failover both succeed, or neither does

**Found by** a model tester, and by the simulation (`random_standby` 93012443 in 0.6.0).

**Symptom.** After a takeover, `failover` succeeded while that site's source appliance was down, so two copies were writable. And a takeover just as the standby hosts began to follow was
recorded, but refused by the hosts, which blocked `failover` too.

**Cause.** The takeover checked the hosts and the journal, and committed afterwards. Neither had promised anything, and the journal's guard read the last exchange, which any failure clears.

**Fix.** [A takeover is a vote](../takeover-vote.md).

**Cost.** One more etcd transaction at the source coordinator, two at the journal, and one exchange with each voter.

**Test.** `test_failover_after_a_takeover_is_refused_without_the_source_appliance`, and the scenario `takeover_vote`, which replaces the expected failure of that seed.
