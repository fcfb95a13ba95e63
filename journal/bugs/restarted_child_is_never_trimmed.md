# A written image grew without a bound after a restart of all its appliances

**Symptom.** A test image of 4 MiB occupied 499 MiB after 510 MB of overwrites. No release had the bug.

**Cause.** Trimming is suspended until the coordinator has adopted a stream's restart. Nobody adopts a child's, and the trim cut
bypassed the function that exempts children.

**Fix.** The trim cut uses that function.

**Test.** `ChildStreamTest.OverwritesTakeBoundedSpaceAndNoHistory` in `recovery_test` now restarts the members halfway.
