// The keys in the recovery site's etcd that coordinators write, and that are part of a group's catalog.
#pragma once

#include <string>

#include "control/store/keys.h"

namespace tidemark::coordinator {

// Every key that starts with this prefix and format_id(group id) belongs to that group.
inline const std::string kCoordinatorPrefix = "coordinator/";

// A pb::CoordinatorState.
inline std::string get_state_key(uint64_t group_id) { return kCoordinatorPrefix + format_id(group_id) + "/state"; }
// Followed by a name: a pb::BookmarkRecord.
inline std::string get_bookmark_prefix(uint64_t group_id) {
  return kCoordinatorPrefix + format_id(group_id) + "/bookmarks/";
}

}  // namespace tidemark::coordinator
