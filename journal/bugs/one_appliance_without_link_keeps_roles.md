# An appliance without the link kept its roles

Found by an independent model tester: `recovery_appliance_without_incoming_link_keeps_roles` and `source_coordinator_without_link_is_not_replaced`.

**How it showed.** With the connections to one recovery appliance dropped, synchronous writes waited without limit. With the source
coordinator cut off from the link, rollbacks, planned failovers and bookmarks failed, and a clean stop of a host ended all points.

**Cause.** Contact with the other site meant only replies to the appliance's own requests. The source site ignored it in elections, to avoid a gap.

**Fix.** Contact also needs requests from the other site, which polls every appliance in turn. A coordinator of either site yields
when it lacks contact and a peer has it. An appliance now applies that comparison to itself too: it would otherwise take the
group back from a draining peer, again and again. The copies report the fault.

**Tests.** The scenarios `incoming_link_cut` and `source_coordinator_link_cut`.

**Cost.** One short gap when the source coordinator is replaced. A loss of only incoming connections is noticed 0.6 s later per peer.
