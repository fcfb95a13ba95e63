# A stream without a primary counts as empty, so its replacement can fill a disk

**Symptom.** `test_replacements_that_fit_only_one_by_one_do_not_fill_a_disk` failed once on `701295ec`, at a load average of about 100: three copies of 40 MiB went to a disk with 100 MiB, and filled it.
It passed in 12 of 12 repetitions and in both sanitizer runs. The test is unchanged, so it can fail again.

**Cause.** `compute_missing_size` returns zero for a stream that is not served. In that run, one stream's primary changed 41 ms before the placement was committed, so that stream probably counted as empty.

**Fix.** `find_copy_size` is the one source of a stream's size. It uses the primary's report or that of an in-sync backup, and is otherwise unknown. A stream of unknown size gets no new copy,
which could not be filled anyway, unless a member is declared lost or removed. Reservations for unfinished copies, `rebuild_remaining_bytes` and the published load had the same mistake. They now fall back to the
largest of the published size and the holders' reports. The published size alone was rejected for placement: it follows a fast-growing stream late.

**Cost.** A drain waits while a stream has no complete copy.

**Test.** `test_replacement_of_a_stream_without_a_primary_does_not_fill_a_disk` kills both holders to force that state.
