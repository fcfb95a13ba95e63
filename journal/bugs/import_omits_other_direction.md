# An import omitted the other direction, and the scrub the imported objects

Found by a model tester.

**Symptom.** After a switchover, `archive import` offered no point or bookmark from when production ran at the other site. `archive scrub` passed although an imported object was damaged.

**Cause.** A location's stream identifiers derive from the group's by one XOR, and each direction has random ones. The scrub ran only in the writers of the group's own directory.

**Fix.** The other direction becomes a former archive, with a map from each stream to the one that has the same volume identifiers and names. Of two bookmarks with one name, that of the later pair epoch counts.
`archive scrub` also reads the former archives. It marks nothing there, because their own site may still write them.

**Regressions.** A model tester found five in the first version, which attached the other direction whenever one stream matched.

| Symptom | Fix |
|---|---|
| Its points had a volume that had been removed, with stale data. | Any change of the volumes omits the direction, with the warning. |
| Its points from before a fork were missing, without a warning. | So does a former archive of it. |
| After a downgrade, 0.6.0 read other streams at that location. | So does a cluster version below 5. |
| `--exclude-host` was ignored at its points. | Its layouts get the imported direction's host names. |
| A direction whose definition was ahead of its uploads was imported, and a failover served its older point. That bug was old, but had had a warning. | The direction with the latest restorable point is imported. |

**Open.** The passive direction records a change of the volumes at its next generation, so its specification misdescribes the other direction's points. Directions that divide their volumes into other streams need a map per volume, which each read would have to apply.

**Tests.** `test_import_offers_the_bookmarks_of_both_directions`, `test_import_offers_no_point_with_a_removed_volume` and `test_import_takes_the_direction_with_the_latest_archived_point`. `test_import_offers_the_other_direction_after_a_growth` is an expected failure.
