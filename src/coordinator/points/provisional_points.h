// The points that a host has produced before comparing its volumes with the recovery site; see kProvisionalFlag.
#pragma once

#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// Pins the last point before each provisional interval that trimming has passed. That of a withdrawn interval stays
// pinned until the first point after the interval is trimmed too.
void update_provisional_pins(pb::Retention& retention, const OfferedPoints& points);

// Returns a warning that names the last confirmed point if `point` is provisional, or else an empty string.
std::string describe_provisional_point(const pb::GroupSpec& spec, const OfferedPoints& points, Gsn point,
                                       const HostSet& excluded_hosts);

}  // namespace tidemark::coordinator
