# Open: the point before a bulk overwrite during a link cut is thinned

Found by an independent model tester: `overwrite_during_link_cut_loses_preceding_point`, 5 of 5; 0.4.0 has it in 3 of 5.

**How it shows.** Cut the link, write, idle, overwrite the volume, and restore the link. Once `thinned_size` is reached, the protected point is the one at
the start of the cut, and no kept point has the content from just before the overwrite.

**Cause.** `retention/candidate_points.cpp` samples written bytes when they arrive, so the whole backlog is one overwrite. The backlog's candidates are
only scheduled, and go first.

**Not attempted.** The detector would have to sample by the writes' labels.

**Test.** `test_command_interference.py`, expected to fail.
