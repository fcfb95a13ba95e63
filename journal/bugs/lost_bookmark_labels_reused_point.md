# A lost bookmark gives its time to a reused point

Found by a test that a model tester had asked for.

**Symptom.** After a restore, the time of an image at a reused number exported other data than that image had.

**Cause.** The site restores the lost history's bookmarks, and a bookmark's label counted as that of its GSN in any history. So did an inherited entry in a fork's definition.

**Fix.** A fork omits the label of a bookmark with another term identifier. A site that has forked omits one that is older than the first point of its range.

**Test.** `test_reused_point_is_exported_only_by_bookmark_or_time`. Without the fix, it passes if a new bookmark has the same number.

**Cost.** After a fork and a backward clock step, a bookmark's image can report the time of the preceding write. Until the fork, the site can still report the lost time.
