# A downgrade held a confirmed resync again

Found by a model tester.

**Symptom.** After the coordinator returned to 0.6.0, a deleted `before-resync-*` bookmark came back, with the advice to roll back.

**Cause.** 0.7.0 wrote only `resync_hold_gsns`, and 0.6.0 reads only `resync_hold_gsn`.

**Fix.** Below cluster version 5, `resync_hold_gsn` repeats the highest entry. Applying that value to all streams would skip the hold of a late stream again, so 0.7.0 does so only if it exceeds every entry, which shows that 0.6.0 wrote it. The next hold copies such a value into each stream's entry.

**Test.** `test_confirmed_resync_is_not_held_again_by_the_other_release`.

**Cost.** One entry per stream in a group that had such a resync under 0.6.0, from its next one on.
