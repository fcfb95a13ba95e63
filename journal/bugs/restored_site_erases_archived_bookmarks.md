# A restored site erased archived bookmarks

**Symptom.** Seconds after the recovery site was restored from a backup, the archive lost the bookmarks that were created since, even held ones. An empty replacement site offered the archived points without their bookmarks.

**Cause.** The archiver took every untrimmed bookmark that etcd lacked as deleted, and commands looked for a group's own bookmarks only in etcd.

**Fix.** A revision, which etcd commits before the definition, distinguishes a lost bookmark from a deleted one; see `archived_bookmarks.h`. The archiver stores the lost ones in etcd again, so every command finds them.
Tombstones were rejected, because they grow without limit while the store is unreachable. The site epoch was rejected, because a restore without `site recover` does not change it.

**Test.** `test_site_recovers_its_archived_bookmarks`.
