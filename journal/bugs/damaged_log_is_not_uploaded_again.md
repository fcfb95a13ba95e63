# A damaged log is not uploaded again

Found by reading.

**Symptom.** The points of a damaged log stay in the archive's `gaps`, although the journal may still have its batches. A new snapshot makes the later points restore.

**Open, and not tried.** A merged log names its objects by a range of identifiers, which assumes that they ascend with the GSNs. A replacement has a higher one than its successors, so the deletion pass would remove needed objects after its merge.
A fix must keep such a log out of every merge, and needs cluster version 5 because release 0.6.0 would merge it.

**Test.** `test_damaged_log_is_uploaded_again_from_the_journal` is an expected failure.
