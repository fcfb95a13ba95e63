# An import could give a volume to a deleted group

Found by a model tester.

**Symptom.** `archive import` without `--group` imported a deleted group, and then refused the later group with the same volumes.

**Cause.** It took the groups in the order of their random identifiers. The archive does not record a deletion.

**Fix.** It takes them in the order of their latest points, newest first.

**Test.** `test_import_gives_a_volume_to_the_group_with_the_latest_point`.
