// Writes a group's definition to its archive, and directs the archivers of its streams.
#pragma once

#include "coordinator/archiving/archive_progress.h"
#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Follows the group's archive setting, keeps `progress` current, and never returns.
Task<> archive_group(RestorableGroup& group, const PairedDirection& paired, ArchiveProgress& progress,
                     ActivityTracker& activity);

// Creates the archive of `settings` if its URL has none, and fails with the cause unless this appliance can write to it
// and, for a locked group, lock it.
Task<Status> prepare_archive(ApplianceContext& appliance, pb::GroupSettings settings);

}  // namespace tidemark::coordinator
