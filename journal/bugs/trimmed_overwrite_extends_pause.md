# The duration of a trimmed overwrite counted as a pause

**Symptom.** `test_point_before_a_bulk_overwrite_during_a_link_cut_stays` failed on a loaded machine, with a journal of 1 MiB. In a passing run, the detector
measured 5.5 s for a pause of 5.0 s, and its limit was 6.3 s. The spill was suspected first, but the test's backlog of 8 MiB is a quarter of its buffer.

**Cause.** `OverwriteDetector` erased an overwrite when trimming passed its preceding point, even before its end. The next pause was then measured from its start.
So a later phase could count as the newest overwrite, and its point outranked the intact one at `thinned_size`.

**Fix.** Such an overwrite is tracked until its end, for at most a minute from its start. Without that limit, a steady load that began hours ago
would count as the first phase of an overwrite that follows it.

**Tests.** `MeasuresAPauseFromTheEndOfAPhaseWhoseStartIsTrimmed`, which failed before the fix, and `OverwriteIsNoPhaseOfASteadyLoadWhoseStartIsTrimmed`.
