# Hung reads on one appliance stopped every stream of the group

**Found by** a model tester, with a file system whose reads hang while its writes work.

**Symptom.** No synchronous write of any host was acknowledged, also in streams without a copy there. Every copy stayed in sync, and the status named all four appliances.

**Cause.** A copy with a backlog counted as trimming, which disabled the escape of the group's log limits. The disk probe only wrote.

**Fix.** A backlog no longer counts towards the log limit, and the probe also reads. See [trim-backlog.md](../trim-backlog.md), which has the costs.

**Tests.** The simulation's `disk_liveness`, and `TrimBacklogTest`.
