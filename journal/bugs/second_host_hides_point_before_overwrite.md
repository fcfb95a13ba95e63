# Open: another host's delay hides the point before a bulk overwrite

Found by an independent model tester: `second_host_hides_point_before_overwrite`. With a second host that is paused, it showed in 5 of 5 runs, and after a link cut
in 7 of 12. With one host and a slow link, it showed in 1 of 8. All runs had a `journal_size` of a quarter of the overwrite.

**How it shows.** The protected point is from before the pause or the cut, so it lacks the writes between that and the overwrite.

**Cause**, from reading. `OverwriteSampler` counts each stream's bytes on arrival, also beyond the newest point. With a journal this small, trimming also passes those
writes before any point covers them.

**Failed attempt.** Counting only resynchronized bytes while no new point arrives left 3 of 3 and 4 of 6 runs failing, and broke the case of one host on a slow link.

**Next step.** Run the case with a journal that holds the backlog, to separate the two causes. Then detect per stream, by that stream's own labels.

**Test.** `test_point_before_a_bulk_overwrite_stays_beside_a_paused_host`, expected to fail.
