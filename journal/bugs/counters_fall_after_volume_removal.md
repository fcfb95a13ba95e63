# The write counters fell once a removed volume was trimmed

Found by an independent model tester, in 3 of 3 runs.

**Cause.** They were sums over the current streams.

**Fix.** The transaction that deletes a stream adds its totals to the coordinator's state.
At first a stream without a summary still took its share with it: with its only copy down and a new coordinator, the count fell from 100 to 67. So the state also keeps the totals of each retired stream.
Keeping the stream until it has a summary would have needed no new field, but a dead appliance would then have kept it for good.
A stream that has had no copy at any time since its removal has no totals to keep, like one whose copies are declared lost.

**Tests.** `test_counters_keep_the_writes_of_a_removed_and_trimmed_volume` and `test_counters_keep_the_writes_of_a_stream_that_is_deleted_without_a_copy`.

**Cost.** One etcd write, and about 25 bytes, per retired stream.
