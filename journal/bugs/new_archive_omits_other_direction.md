# An archive that was attached after a switchover omitted the other direction

**Found by** a model tester, without any fault.

**Symptom.** After `switchover` and `group update --archive`, no bookmark from before the switchover exported, although the journal had them. The health was `ok`, and `gaps` was empty.

**Cause.** The passive direction adopts the settings, and began its archive at its current pair epoch, which is above all its points. The active one began at its trim point.

**Fix.** Both use `get_archive_start_gsn`.

**Cost.** The passive direction uploads one full copy and its journal.

**Test.** `test_new_archive_has_the_history_of_both_directions`.
