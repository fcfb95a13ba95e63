# The point before a bulk overwrite during a link cut was thinned

Found by an independent model tester: `overwrite_during_link_cut_loses_preceding_point`, 5 of 5; 0.4.0 has it in 3 of 5.

**How it showed.** Cut the link, write, idle, overwrite the volume, and restore the link. Once `thinned_size` was reached, the protected point was the one at
the start of the cut, and no kept point had the content from just before the overwrite.

**Cause.** Written bytes were sampled when they arrived, so the whole backlog was one overwrite.

**Fix.** `OverwriteSampler` lists the writes of points that arrive together, and replays them to the detector at the times of their labels. A trim that would
pass them waits. Dividing the backlog's bytes by its sequence numbers needs no listing, but misses a few large writes among many small ones.

Running the tests on a loaded machine showed two more mistakes:

- The protected point was the newest watermark before the overwrite. A time between the last write and that watermark has the same image, but resolved to an
  older kept point. It is now the last write's point.
- A pause inside an overwrite started a new one, which then outranked the first as "the newest". Later phases are now marked, and go first.

A second independent model tester broke the first version twice. `backlog_in_pieces_loses_point_before_overwrite`: the idle time after a piece's last write
was not replayed, and a backlog that drains in small pieces not at all; the detector's clock now follows the labels. `idle_time_expires_point_before_overwrite`: the last write's point expired by the time of that write. It now expires by the time of the
overwrite, and is at most a sixteenth of the retention older, so that trimming by age does not pass it first.

With a journal of about one batch, 1 run in 20 still failed. A waiting batch made trimming pass the overwrite's start before its committed bytes added up to
a bulk overwrite. An unfinished overwrite now counts as one when a trim for `journal_size` passes its start. 40 of 40 runs then passed with a 1 MiB journal.

**Tests.** `test_point_before_a_bulk_overwrite_during_a_link_cut_stays`, `test_point_before_a_bulk_overwrite_stays_after_a_change_of_the_coordinator` (it now
idles before the overwrite, and failed so before the fix), `overwrite_detector_test.cpp` and `kept_points_test.cpp`.

**Cost.** The primaries read a backlog's log once more, for at most 2 s after each arrival. What remains after that counts as written on arrival.
