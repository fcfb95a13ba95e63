# A downgrade and a volume removal left points out of the archive

Found by a model tester.

**Symptom.** A host was silent under a coordinator of 0.7.0. After a downgrade and `volume remove`, the points since the silence did not export, and were in no gap.

**Cause.** 0.7.0 extended the layouts past the last complete point at cluster version 4. 0.6.0 does not truncate them at a removal, so they kept the removed volume.

**Fix.** The layouts pass the last complete point only in a definition of cluster version 5, which 0.6.0 does not read.

**Test.** `test_offered_point_exports_after_a_downgrade_and_the_removal_of_a_silent_volume`.

**Cost.** Until `upgrade finalize`, the archive offers no point after a silent host's last one, as in 0.6.0. The archive's lag shows that.
