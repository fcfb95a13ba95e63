# An idle host did not repeat the refused request that would open its range

**Found by** the simulation: `gap_causes` seed 69, one of 150.

**Symptom.** After the sequencer was killed, the gap took 604 ms, above the bound of 600 ms. The new term began 170 ms after the kill, and the ranges opened 320 ms after that.

**Cause.** The hosts learned of the term from the coordinator's mirror 0.4 ms before the coordinator's commit returned, so their first requests were refused. A failed request was repeated only for waiting records.
Any later grant opens the range, but an idle host requests none before the next round.

**Fix.** A failed request that could open a range is repeated once, after 20 ms. Further repetitions were rejected, because every idle host of a large group would then keep calling an appliance that cannot grant.

**Test.** `IdleHostRepeatsARefusedRequestForTheFirstGsnOfATerm`.
