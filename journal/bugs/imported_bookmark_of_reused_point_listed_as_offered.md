# An imported bookmark at a reused point was listed as offered

**Found by** a model tester.

**Symptom.** After `archive import` of a fork, `bookmark list` showed a bookmark of the lost history as offered, and `image open` refused it.

**Cause.** The listing asked whether any history offers the bookmark's number, and the fork does.

**Fix.** It resolves each imported bookmark as a command would.

**Test.** `test_imported_bookmark_of_a_reused_point_is_not_offered`.
