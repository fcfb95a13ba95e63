# A fault of an appliance during a catch-up cost points of the outage

**Found by** a model tester. After a cut of 24 s that fitted in the spills, a pause or a kill of the recovery coordinator's appliance left gaps of 2.9 to 8.6 s.

**Cause.** The [send horizon](uneven_catch_up_trims_unoffered_points.md) ended on any lack of information: 3 s without a report, a new coordinator at either site, or 5 s in which the trailing stream waited for a new primary.
The host with the smaller backlog then sent all of it, and trimming passed points that the other had not covered.

**Fix.** The horizon outlasts each of these for up to 15 s. A new recovery coordinator assumes a catch-up for its first 5 s. A longer timeout for the trailing stream alone was rejected, because every silent host would then stop the others for that time.

**Test.** The scenario `catch_up_fault`, which failed every seed before, `SendHorizonOutlastsAChangeOfTheSourceCoordinator` and `WaitsLongerWhileACopyIsUnavailable`.
The first version of the scenario checked the trimming itself, and failed with and without the fix; its small journal was not examined further.

**Cost.** While a coordinator is missing during a catch-up, replication can stand still for 15 s instead of 3 s. After a change of the coordinator, hosts can wait 5 s for a silent one.
