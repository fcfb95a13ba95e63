// The admin operations that lock a group and scrub its archive.
#pragma once

#include "control/admin/command_guard.h"
#include "coordinator/archiving/archive_progress.h"
#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

Task<Result<CommandPlan>> describe_lock_plan(RestorableGroup& group, AdminRequest request);
Task<Result<Json>> lock_group(RestorableGroup& group, const PairedDirection& paired, AdminRequest request);
// Fails if the group is locked and `settings` keep less history than those of `spec`.
Status check_lock_allows_settings(const pb::GroupSpec& spec, const pb::GroupSettings& settings, WallTime now);

Task<Result<Json>> scrub_archive(RestorableGroup& group, ArchiveProgress& progress, AdminRequest request);

}  // namespace tidemark::coordinator
