# The last volume blocks the failback of a restored site

Open. Found by an independent model tester, in every run.

**Symptom.** After a backup of the recovery site, a volume is added and the group's only other volume is removed. The site is restored, and fails over without the source site.
`failback` then asks for `volume remove`, which answers "is the last protected volume; use `group delete`". The group has the only replica of the failed-over writes.

**Cause.** [The fix for released volumes](removed_volume_blocks_failback_of_restored_site.md) permits their removal, but a group must keep one volume. The host still refuses to protect a volume again
under the identifiers with which it has released it (`has_left`).

**Workaround.** Without its state file, the volume joins again, and the failback saves and overwrites it. A fix could let a host take a released volume back for a failback.

**Tests.** `test_restored_site_last_volume.py` has the expected failure and the workaround.
