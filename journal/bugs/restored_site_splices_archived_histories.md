# A restored deployment splices two histories in the archive

Found by a model tester.

**Symptom.** All machines were restored from a backup while the archive was unreadable. Every later export had a block of the lost history, and lacked the restored host's first writes. The health was `ok`, and the scrub passed.

**Cause.** The archiver took equal stream positions for equal logs. A restored host repeats its epoch, so once its log had passed the archived position, the upload continued from there.

**Fix.** A writer first compares the last labelled batch of the archived log with the journal's, and the group [forks](../archive-forks.md) if they differ. Repairs, backfills and comparisons with archived images also check the term's identifier.

**Not fixed.** An archive that 0.6.0 has already spliced shows no trace of it; see the design entry.

**Test.** `test_restored_deployment_with_equal_positions_splices_no_history`.

**Cost.** One batch read per stream and writer. A group's first upload waits for one more exchange with its coordinator.
