# `bookmark list` hid an unreadable archive

Found by a model tester.

**Symptom.** While the store was down, archived bookmarks were listed as not offered, and imported ones were missing.

**Cause.** The error of the archive's read was replaced by an empty history.

**Fix.** The result has a warning with that error, like `point list`.

**Test.** `test_bookmark_list_warns_of_an_unreadable_archive`.
