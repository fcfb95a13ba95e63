# A site that is rebuilt empty gets nothing back from the archive

Found by a model tester.

**Symptom.** After `group create` on an empty recovery site, the group offers none of its archived points or bookmarks.

**Cause.** The new group has another identifier, so it begins another directory. No data is lost: `archive export` and `archive import` read the earlier one.

**Fix.** If the source site still has a group of that name, `group create` reads that group's directory by its identifier. With equal volumes and sizes, the new group gets the specification of an import, with the source site serving: the archived
streams, a later generation, and the directory as a former archive. Otherwise it warns.

| Rejected | Why |
|---|---|
| Select the directory by name | A group that was deleted on purpose would return with the next one of its name. |
| Reuse the group's identifier and directory | The hosts would resume their streams at empty copies, and the source site would not replace its group. |
| Add the archived streams as retired ones | It allows other volumes, but a rollback would not find the new volumes in those points. |

**Cost.** As after an import, the earlier directory never expires, and its bookmarks cannot be held or deleted.

**Tests.** `test_site_that_is_rebuilt_empty_gets_its_bookmarks_back` and `test_site_that_is_rebuilt_with_other_volumes_warns_of_its_archived_points`.
