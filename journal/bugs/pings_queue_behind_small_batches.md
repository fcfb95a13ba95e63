# Pings queued behind small batches, and a slow appliance became the coordinator

**Found by** the scenario `slow_appliance_link`, in 5 of 16 seeds, after unrelated changes had altered the stored bytes from which it derives the link's rate.

**Symptom.** The coordinator found an appliance with a slow link unreachable for over 5 s, while the third one reached it. So the coordinator counted as cut off from its peers, and the slow appliance took the group.

**Cause.** Messages to a backup of up to 32 KiB shared the connection of the pings, and each session may have 64 of them in flight.

**Fix.** They have a connection of their own. Requests to a witness no longer queue behind them either.

**Test.** That scenario, unchanged: 16 of 16 seeds.
