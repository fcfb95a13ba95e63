// `archive import`, and the changes of the archives from which a group reads.
#pragma once

#include "control/admin/command_guard.h"
#include "control/appliance_context.h"
#include "protocol/group.pb.h"

namespace tidemark::coordinator {

// Creates a fenced group with empty journals for each selected group of the archive. It needs no coordinator.
Task<Result<Json>> import_archive(ApplianceContext& appliance, AdminRequest request);
Task<Result<CommandPlan>> describe_import_plan(AdminRequest request);

// Makes an imported group write its later history to the same URL, once a failover has begun `spec.generation`.
void start_imported_archive(pb::GroupSpec& spec);

// Precedes a change of the archive's URL to `next_url`. The points at other URLs are no longer offered, and their
// images up to `last_gsn` stay readable. The imported directories and fork parents at `next_url` offer theirs again.
Status detach_archives(pb::GroupSpec& spec, const std::string& next_url, Gsn last_gsn);

}  // namespace tidemark::coordinator
