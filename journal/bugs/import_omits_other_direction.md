# An import omitted the other direction, and the scrub the imported objects

Found by a model tester.

**Symptom.** After a switchover, `archive import` offered no point or bookmark from when production ran at the other site. `archive scrub` passed although an imported object was damaged.

**Cause.** A location's stream identifiers derive from the group's by one XOR, and each direction has random ones. The scrub ran only in the writers of the group's own directory.

**Fix.** The other direction becomes a former archive, with a map from each stream to the one that has the same volume identifiers and names. Of two bookmarks with one name, that of the later pair epoch counts.
`archive scrub` also reads the former archives. It marks nothing there, because their own site may still write them.

**Open.** The attempt fails for a volume that has grown or was added. The passive direction records such a change at its next generation, so its specification has the earlier size at the other direction's later points, and those are omitted.
Merging the sizes would give the points of the imported direction's earlier epochs two sources. Directions that divide their volumes into other streams need a map per volume, which each read would have to apply. The import warns in those cases.

**Tests.** `test_import_offers_the_bookmarks_of_both_directions`. `test_import_offers_the_other_direction_after_a_growth` is an expected failure.
