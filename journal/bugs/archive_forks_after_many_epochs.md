# A site that was never restored forked its archive

**Found by** a model tester: 135 restarts of a splitter during an outage of the store, and then a restart of the appliances.

**Symptom.** The site uploaded a new full copy, and the earlier directory never expired. Every export was exact.

**Cause.** A summary keeps 128 epochs, so it no longer proved that the journal has the archived position.

**Fix.** If the summary has dropped that epoch, the journal's batch at the archived position decides alone. If that batch is trimmed too, the site still forks.

**Test.** `test_more_epochs_than_a_summary_keeps_cause_no_fork`.
