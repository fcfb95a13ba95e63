# A recovered bookmark lost its hold, or yielded to an earlier one

Found by reading.

**Symptom.** At a site that was restored empty, a held bookmark returned from the archive and then expired there after `retention`. After a restore from a backup, a reused name gave the backup's earlier bookmark.

**Cause.** Only a pin in the journal made an archived bookmark held, and the journal lacks that point. Any bookmark at the site took precedence over the archive's.

**Fix.** Each archived entry has the end of its hold, which a recovered bookmark keeps. The later of two bookmarks takes the name, unless the site holds the earlier one.

**Cost.** That end is a wall time, so it does not pause while the site is down. `bookmark list` does not show it.

**Tests.** `test_archive_keeps_the_hold_of_a_recovered_bookmark` and `test_restored_site_recovers_the_later_bookmark_of_a_reused_name`.
