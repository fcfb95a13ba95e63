// Warns before the end of an automatic bookmark's hold deletes its point. It does no I/O.
#pragma once

#include <string>
#include <vector>

#include "coordinator/points/bookmarks.h"

namespace tidemark::coordinator {

// Returns a reason for `group status`, or an empty string. `elapsed_time` is that of the GroupStore.
std::string describe_expiring_holds(const GroupSnapshot& group, const std::vector<Bookmark>& bookmarks,
                                    Duration elapsed_time);

}  // namespace tidemark::coordinator
