# After a fork, `archive.gaps` listed points that export

Found by a model tester.

**Symptom.** After a fork for a changed machine, the status listed held bookmarks and the start of the journal's first range as gaps, although the parent had them.

**Cause.** The gaps came only from the streams of the group's own directory.

**Fix.** The coordinator reads the other directories once a minute, and omits what they offer or have expired.

**Test.** `test_gaps_omit_the_points_of_a_fork_parent`.
