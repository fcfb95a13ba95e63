# A resync starved behind the spill

**Symptom.** In the simulation, an initial copy of 212 KiB made no progress for 300 s, while its stream's spill grew to 40 MiB.

**Cause.** The resync waited for the spill to drain, and client writes refilled it faster than the link emptied it.

**Fix.** A stream with both spilled batches and marked blocks tracks new writes as dirty.

**Test.** `SpillingTest.WritesInsideAGapDoNotExtendTheSpill`.
