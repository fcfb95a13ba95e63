# Another host's delay hid the point before a bulk overwrite

Found by an independent model tester: `second_host_hides_point_before_overwrite`. With a second host that is paused, it showed in 5 of 5 runs, and after a link cut
in 7 of 12. The second cause was found by reading.

**How it showed.** The protected point was from before the pause or the cut, or from after the overwrite.

| Cause | Fix |
|---|---|
| A stream's bytes counted on arrival, although the group's newest point was older. | They count once the other streams have caught up with it. |
| Once a silent host was left out of the candidates, the detector moved on, and took that host's backlog for a later overwrite. | The detector follows only points with all hosts. A copy of it follows the other hosts during a silence. |
| A small journal was trimmed past the overwrite within the 5 s before a host counts as silent. | That takes 1 s if the uncovered log exceeds half of `journal_size`. |

**Failed attempt.** Counting only resynchronized bytes while no new point arrives left the third cause, and broke the case of one host on a slow link, whose
records arrive before their watermark.

The first version of the fix counted a whole report once the other hosts had reached its start, which put a backlog's overwrite seconds too early in 2 of 16 runs. A
report now waits for its end, and the replay counts the part before that.

**Tests.** `test_point_before_a_bulk_overwrite_stays_beside_a_paused_host`, whose larger journal shows the first cause and whose smaller one the third (40 of 40 runs pass),
and `test_point_before_a_bulk_overwrite_stays_if_its_host_was_silent`.

**Cost.** An overwrite during another host's silence can get two protected points, less than a second apart. A stream that is ahead takes up to 1 MiB of the coordinator's memory.
