// Writes a group's definition to its archive, and directs the archivers of its streams.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// Follows the group's archive setting, keeps `group.archive` current, and never returns.
Task<> archive_group(GroupContext& group);

// Creates the archive of `settings` if its URL has none, and fails with the cause unless this appliance can write to it
// and, for a locked group, lock it.
Task<Status> prepare_archive(ApplianceContext& appliance, pb::GroupSettings settings);

}  // namespace tidemark::coordinator
