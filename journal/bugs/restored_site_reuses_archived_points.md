# A restored recovery site reuses archived points

**Open.** Found by an independent model tester, in 7 of 7 runs on `e3604e0f`, after the source was frozen.

**Symptom.** A failed-over group with an archive takes writes. The whole recovery site is restored from a backup, and serves writes again. A bookmark of the lost history then opens the
new history's data, and `archive export` of a new bookmark gives the lost history's. Neither reports an error.

**Cause.** The restored site grants the same terms again, and the archive keeps the lost history under those points. `restore_lost_bookmarks` stores a bookmark's point without its
term's identifier, so it resolves in the new journal. `site recover` prevents the reuse once, but one backup always gets the same `site_epoch`. So its second restore
reuses the points too, also without a failover if both sites are restored.

**Proposed fix.** Begin no term at or below the archive's last one, and restore a bookmark only with its term's identifier.

**Test.** `test_second_restore_of_a_backup_reuses_no_archived_point` is an expected failure. It runs `site recover` after each restore, as the manual requires, and detects the reuse before any wrong read.
