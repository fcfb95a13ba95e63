# A link cut tripled the estimated write rates

**Found by** a model, in a trace of `bench/run slow-appliance`.

**Symptom.** After a cut of 40 s, appliances that received 7 MB/s counted with 23 MB/s. That peak decays over 10 minutes, and a relief's limit was computed from it.

**Cause.** A rate includes the growth of the host's buffer. During the cut, each measurement repeated the last report, so the whole backlog counted for the 5 s in which the link returned.

**Fix.** A measurement without a recent report is skipped. So is the rate of the first one after a cut: seed 8 then counted 12 MB twice, as stored and as still buffered, and estimated 1.3 MB/s instead of 1.0.

**Test.** The scenario `rates_after_link_cut`.
