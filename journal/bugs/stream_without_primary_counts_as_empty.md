# A stream without a primary counts as empty, so its replacement can fill a disk

**Symptom.** `test_replacements_that_fit_only_one_by_one_do_not_fill_a_disk` failed once on `701295ec`, at a load average of about 100: three copies of 40 MiB went to a disk with 100 MiB, and filled it.
It passed in 12 of 12 repetitions and in both sanitizer runs. The test is unchanged, so it can fail again.

**Cause.** `compute_missing_size` returns zero for a stream that is not served. In that run, one stream's primary changed 41 ms before the placement was committed, so that stream probably counted as empty.

**Open.** The source was frozen. Using the published size or a backup's report was not tried.

**Test.** `test_replacement_of_a_stream_without_a_primary_does_not_fill_a_disk` kills both holders to force that state, and is an expected failure.
