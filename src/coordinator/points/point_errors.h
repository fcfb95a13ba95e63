// The errors for points that are not offered. It does no I/O.
#pragma once

#include <string>

#include "coordinator/group_snapshot.h"

namespace tidemark::coordinator {

// Returns kPointNotOffered with the nearest offered point on each side. `position` is not offered, or is the offered
// point just before the time that `subject` names.
std::unexpected<Error> make_not_offered_error(const GroupSnapshot& group, const std::string& subject, Gsn position,
                                              const HostSet& excluded_hosts);
// The error also names the hosts without which `gsn` is offered.
Status check_point_is_offered(const GroupSnapshot& group, Gsn gsn, const HostSet& excluded_hosts);

}  // namespace tidemark::coordinator
