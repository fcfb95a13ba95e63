# A backup with a stalled disk replaced its healthy primary

**Found by** a model tester, on a site that counted as overloaded. At full size it happened three times in 10 minutes without an injected fault.

**Symptom.** After 4 s the stalled backup became the primary and named the healthy appliance as unreachable. The stream then had no primary for 12 s.

**Cause.** A primary sends nothing while its window to a backup is full. The backup took that silence for a failure, before an overloaded primary removes it after 9 s.

**Fix.** The silence of a live primary counts only from the end of the backup's last append. Heartbeats outside the window would also work, but not with a primary of the previous release.

**Test.** `CopyRoleTest.BackupWithAStalledAppendReplacesOnlyADeadPrimary`.

**Cost.** A primary that answers pings but sends nothing is replaced later by the duration of one append.
