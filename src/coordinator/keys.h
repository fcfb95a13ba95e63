// The keys in the recovery site's etcd that only coordinators use.
#pragma once

#include <string>

#include "control/store/coordinator_keys.h"

namespace tidemark::coordinator {

// Empty. Its revision orders the transactions that assign volumes to groups.
inline const std::string kVolumeAssignmentKey = "volume_assignment";

// A pb::GroupLoad.
inline std::string get_load_key(uint64_t group_id) { return kCoordinatorPrefix + format_id(group_id) + "/load"; }

}  // namespace tidemark::coordinator
