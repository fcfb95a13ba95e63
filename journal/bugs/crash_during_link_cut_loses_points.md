# A crash during a link cut lost the rest of the cut

Found by reading, during the fix of the clean start.

**Symptom.** After a splitter's crash, or a stop with dirty blocks, the group had no point until the link returned.

**Cause.** Only a manifest let a stream record without the recovery site, and marked blocks always waited for their comparison.

**Fix.** A trusted stream records [without a manifest](../recording-without-the-link.md#without-a-manifest), and resyncs its marked blocks into the spill.

**Test.** `test_splitter_that_crashes_during_a_link_cut_has_points`, the scenario `link_cut_crash`, `SpillingTest` and `OldWriteLogTest`.

**Cost.** Marked blocks that the recovery site already has cross the link again. A power loss with over 30 s without the link always needs the operator's confirmation if it left marks.
