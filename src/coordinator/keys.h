// The keys in the recovery site's etcd that only coordinators use.
#pragma once

#include <string>

#include "control/keys.h"

namespace tidemark::coordinator {

// Every key that starts with this prefix and format_id(group id) belongs to that group.
inline const std::string kCoordinatorPrefix = "coordinator/";
// Empty. Its revision orders the transactions that assign volumes to groups.
inline const std::string kVolumeAssignmentKey = "volume_assignment";

// A pb::CoordinatorState.
inline std::string get_state_key(uint64_t group_id) { return kCoordinatorPrefix + format_id(group_id) + "/state"; }
// A pb::GroupLoad.
inline std::string get_load_key(uint64_t group_id) { return kCoordinatorPrefix + format_id(group_id) + "/load"; }
// Followed by a name: a pb::BookmarkRecord.
inline std::string get_bookmark_prefix(uint64_t group_id) {
  return kCoordinatorPrefix + format_id(group_id) + "/bookmarks/";
}

}  // namespace tidemark::coordinator
