# A slow appliance was relieved late or never

**Found by** a model, in the full-size runs and on the large site.

**Symptom.** The catch-up after a link cut took 70 s against a limit of 22, with most disks half idle. No copy moved in 90 s of incompressible data. On the large site, a few streams made no progress for 160 s, and no copy moved.

**Cause.** A relief required a backlog in two thirds of an appliance's traffic, a receiver without one, and no transfer anywhere in the site. In a catch-up every appliance has a backlog, and on the large site only the busiest streams had.
The count of consecutive measurements also began again whenever two slow appliances changed places.

**Fix.** Primaries report which copy limits them, and the coordinator compares the appliances' catch-up speeds. [The decision](../slow-appliances.md#the-cause-of-the-slow-catch-up) has the measurements.

**Tests.** `RelievesOnlyTheSlowestAppliancesWhileEveryOneIsSaturated`, `RelievesAnApplianceThatLimitsOnlyAFewStreams` and `QueueThatMovesBetweenAppliancesRelievesAQuarterOfThem`.
