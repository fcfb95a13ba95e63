# A replaced coordinator recorded false events

Found by an independent model tester (`deposed_coordinator_records_false_events`); 0.4.0 has it too.

**How it showed.** After an appliance had been cut off from etcd, `event list` had `link_lost` and `lagging_started` without an end,
although the group had replicated throughout.

**Cause.** Its coordinator could not learn that it had been replaced. It took the silence of the source site, which reported to the new
one, for a lost link, and stored those events when it reached etcd again.

**Fix.** A coordinator observes nothing while it lacks etcd and a peer has it. One that reaches no peer either cannot know that, so
status events are also stored under the leadership guard, and dropped if it fails.

**Test.** `test_cut_off_nodes.py`.

**Cost.** If the coordinator changes right after an outage of etcd, the status events of that outage are only in its log.
