# The balancer relieved healthy appliances, and then kept them empty

**Found by** a model, in the full-size run of 6cefa399.

**Symptom.** After the loss and return of one appliance, the eight had 8, 10, 12, 17, 10, 9, 14 and 0 copies. The returned one stayed empty for over 8 minutes, while the balancer moved
more copies to the one with 17. The group never caught up after the next link cut.

**Cause.** In an earlier catch-up, every stream that waited for the send horizon counted as backlogged, and the slow appliance's streams often did not, because their backlog shrank.
So six of the eight appliances were relieved of a primary role. Each relief banned its appliance from moves and standby roles for 30 minutes, whatever it held.

**Fix.** Only a stream that lacks credit is backlogged, and one appliance must be named twice in a row. A limit is a share of the site's traffic instead of a ban, and applies to at most
a quarter of the appliances. [The decision](../slow-appliances.md) has the measurements.

**Tests.** `BacklogDetectorTest.IgnoresABacklogThatHasCredit`, `RelievedApplianceThatHasLostItsCopiesGetsCopiesUpToItsLimit`, `ReliefsOfMostAppliancesLeaveThreeQuartersSuitableForReplacements`.
