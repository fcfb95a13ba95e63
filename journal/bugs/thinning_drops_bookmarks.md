# Thinning dropped a bookmark and kept a point beside it

Found by an independent model tester.

**Symptom.** A bookmark without a hold was no longer offered, while a point 0.2 s away was.

**Cause.** Thinning did not know of bookmarks.

**Fix.** Up to 200 bookmarked points are exempt from the schedule, and under a lack of space they go after the scheduled ones. The limit keeps 1,000 bookmarks of one minute from displacing the points of the rest of the day.

**Tests.** `test_thinning_keeps_bookmarks_without_a_hold`, and two in `kept_points_test.cpp`.
