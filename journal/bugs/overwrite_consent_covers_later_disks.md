# One `standby add --overwrite` covered every later disk

**Symptom.** After one `standby add --overwrite`, any standby host that restarted with an unrelated disk overwrote it without a question.

**Cause.** The consent was one flag in the group's specification.

**Fix.** Each open standby disk reports a random identifier, which changes when a copy begins. The command waits for the named hosts' reports, and the
follow order lists only their unfilled disks. That also works while the other site is lost, which the flag did not.

**Test.** `test_overwrite_covers_one_disk_and_needs_no_other_site` in `test_switchover.py`.
