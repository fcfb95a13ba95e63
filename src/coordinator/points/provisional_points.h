// The points that a host has produced before comparing its volumes with the recovery site; see kProvisionalFlag.
#pragma once

#include "control/admin/admin_request.h"
#include "coordinator/points/offered_points.h"
#include "coordinator/points/pins.h"

namespace tidemark::coordinator {

// Returns a pin of the last point before each provisional interval, if it is below `trim_gsn`. That of a withdrawn
// interval stays pinned until the first point after the interval is trimmed too.
std::vector<Pin> compute_confirmed_point_pins(const OfferedPoints& points, Gsn trim_gsn);

// Sets `provisional` in the description of a bookmark or test image if a comparison can still withdraw `cut`.
void mark_provisional_point(Json& description, const OfferedPoints& points, const pb::Cut& cut,
                            const std::vector<StreamId>& stream_ids);

// Returns a warning that names the last confirmed point if `point` is provisional, or else an empty string.
std::string describe_provisional_point(const pb::GroupSpec& spec, const OfferedPoints& points, Gsn point,
                                       const HostSet& excluded_hosts);

}  // namespace tidemark::coordinator
