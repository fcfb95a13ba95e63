# Attaching an archive again drops the points of a fork's parent

Found by a model tester.

**Symptom.** After `--archive none` and the same URL again, a bookmark that only a fork's parent had opened neither at the site nor after an import. Imported bookmarks were dropped too.

**Cause.** Each change of the URL cleared `offers_points` of every former location, and nothing set it again.

**Fix.** A change of the URL sets it for the fork parents and imported directories at the new URL.

**Tests.** `test_reattached_archive_offers_the_points_of_a_fork_parent` and `test_reattached_archive_offers_the_imported_points`.

**Cost.** None.
