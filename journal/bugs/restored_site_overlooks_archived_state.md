# A restored site overlooks newer points and bookmarks of the archive

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a `volume grow` since the backup, `failover` named the last point before the growth as the archive's newest. | The warning used only the points that the restored specification can serve. | It reports the omitted points, and names `archive export`. | `test_latest_warns_of_archived_points_with_another_volume_size` |
| With a key file from before a rotation, `site recover` and `failover` gave no warning. | Both took the last definition of the old key for the newest. | Both warn if a later definition needs another key. | `test_restored_key_file_from_before_a_rotation_gives_warnings` |
| A restore of an older and then of a newer backup erased a bookmark from the archive. | The highest revision came from the remaining entries, so the bookmark got the revision of a deleted one, and counted as deleted. | The definition stores the highest revision. | `test_newer_backup_keeps_a_bookmark_that_followed_an_older_one` |
