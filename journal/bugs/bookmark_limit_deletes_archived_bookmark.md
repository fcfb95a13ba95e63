# The 1,001st bookmark deleted one that the archive offered

Found by a model tester.

**Symptom.** A bookmark that `bookmark list` showed as offered disappeared.

**Cause.** The limit took every point that had left the journal for lost.

**Fix.** It also consults the archive's retained points, which the coordinator has in memory. Reading the archive would be exact, but would make `bookmark create` depend on the store.
An operator cannot delete bookmarks, so it still replaces an operator's archived one, as documented, but only if no other is left.

**Cost.** An admin's command is refused at the limit while the archive may offer every trimmed bookmark.

**Test.** `test_bookmark_limit_deletes_no_bookmark_that_the_archive_offers`.
