# A site that is rebuilt empty gets nothing back from the archive

Found by a model tester.

**Symptom.** After `group create` on an empty recovery site, the group offers none of its archived points or bookmarks.

**Cause.** The new group has another identifier, so it begins another directory. No data is lost: `archive export` and `archive import` read the earlier one.

**Open.** A fix must attach that directory as a former archive, as an import does. An import gives the group the archived volume identifiers and derives its stream identifiers from the archived ones, while `group create` assigns both from the hosts' inventories. It was not tried.
The manual claimed that the bookmarks return, and no longer does.

**Test.** `test_site_that_is_rebuilt_empty_gets_its_bookmarks_back` is an expected failure.
