# A temporary gap was listed with a permanent reason

**Symptom.** In the fault runs with an archive, points opened inside gaps that `point list` had called `interrupted`. No image had wrong bytes.

**Cause.** An archive that was unreadable, or had no point yet, was treated as absent, so the gaps between the journal's kept points got the journal's reasons.
Also, the gap after a pin in the archive's hourly history was `interrupted`, because only an archived point counted as thinned.

**Fix.** Such gaps are `unavailable` while the archive is unreadable, `archiving` until the uploads reach them, and `thinned` below the archive's floor.

**Test.** The scenario `temporary_gaps`, and `test_gap_after_a_held_bookmark_in_the_expired_log_is_listed_as_thinned`.

**Second fix.** Only gaps after the archive's last point were `archiving`, but a removed host's stream can be uploaded later than the points after its removal. Every gap above the streams' lowest archived coverage now is (`test_gap_of_a_removed_host_is_temporary_until_its_upload`).
