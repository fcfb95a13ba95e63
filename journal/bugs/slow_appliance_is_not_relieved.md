# A slow appliance was relieved late or never

**Found by** a model, in the full-size runs and on the large site.

**Symptom.** The catch-up after a link cut took 70 s against a limit of 22, with most disks half idle. No copy moved in 90 s of incompressible data. On the large site, a few streams made no progress for 160 s, and no copy moved.

**Cause.** A relief required a backlog in two thirds of an appliance's traffic, a receiver with under a third, and no transfer anywhere in the site. Beside two slow appliances, most others have a third of their streams backlogged, and on the large site only the busiest streams had.
The count of consecutive measurements also began again whenever two slow appliances changed places.

**Fix.** Each appliance has its own count, and waits only for its own leaving copies. A receiver may share more streams with slow appliances. Primaries report which copy limits them, which finds an appliance that delays only a few streams.

**This did not shorten the catch-up at full size.** [The decision](../slow-appliances.md#the-cause-of-the-slow-catch-up) has the two attempts, and the known issue remains.

**Tests.** `RelievesEachOfThreeSlowAppliancesAndNoHealthyOne`, `RelievesAnApplianceThatLimitsOnlyAFewStreams`, `SaturationAtTheStartOfACatchUpRelievesNoAppliance` and `QueueThatMovesBetweenAppliancesRelievesAQuarterOfThem`.
