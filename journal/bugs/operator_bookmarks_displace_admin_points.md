# An operator's bookmarks displaced the points of an admin's

Found by a model tester.

**Symptom.** After 480 bookmarks of a backup job with the operator role, which must destroy nothing, thinning dropped the points of an admin's bookmarks.

**Cause.** All bookmarks shared the 200 kept points, and had one rank when space was short.

**Fix.** An admin's bookmarks get those points first, and are dropped last.

**Tests.** `test_bookmarks_of_an_operator_drop_no_point_of_an_admin`, `BookmarksOfAnAdminOutlastThoseOfOperators`.
