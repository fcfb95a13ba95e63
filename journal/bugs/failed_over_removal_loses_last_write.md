# Removing a failed-over volume lost its last write

Found by an independent model tester (`test_moved_volume_removal.py`).

**Symptom.** A client writes to a failed-over volume during its `volume remove`. `removal_bookmark` lacked the last acknowledged write.

**Cause.** The hold was taken while the export still acknowledged writes.

**Fix.** The command is refused while clients are connected to the group's volumes, as is the cutover of the failback that it prepares. A client
that connects and writes between that check and the commit is not covered.

**Test.** `test_volume_that_has_moved_to_another_group_is_removed_before_the_failback`.
