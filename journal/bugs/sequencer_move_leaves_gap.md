# Every planned move of a sequencer left a gap

**Found by** a model, in the runs of the large site.

**Symptom.** 278 gaps in 10 minutes, most of them without a fault. The longest took 1.6 s.

**Cause.** Each coordinator began a new term, and a range of points lies within one term.

**Fix.** The successor [continues the term](../sequencer-transfer.md).

**Test.** The scenario `gap_causes` now allows no gap for a clean restart or a drain of the sequencer's appliance. It failed 5 of 8 seeds before.
