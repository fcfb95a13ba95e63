// Keeps what `failover --exclude-host` would serve while some hosts stop the group's points. It does no I/O.
#pragma once

#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// Pins the newest point without the hosts whose coverage has ended first, for each number of those hosts, if it is
// below the trim point of `retention`. Releases such a pin once a newer point is offered without the same hosts.
void update_exclusion_pins(pb::Retention& retention, const OfferedPoints& points);

}  // namespace tidemark::coordinator
