# The write counters fell once a removed volume was trimmed

Found by an independent model tester, in 3 of 3 runs.

**Cause.** They were sums over the current streams.

**Fix.** The transaction that deletes a stream adds its totals to the coordinator's state. A stream that has no summary then still takes its share with it.

**Test.** `test_counters_keep_the_writes_of_a_removed_and_trimmed_volume`. There is no cost.
