// `archive import`, and the changes of the archives from which a group reads.
#pragma once

#include "archive/archive.pb.h"
#include "control/admin/command_guard.h"
#include "control/appliance_context.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

// An archived group that has a point.
struct ImportedHistory {
  pb::ArchivedGroup definition;
  pb::ArchiveLocation location;
  Point latest;
  std::vector<pb::ArchiveLocation> paired_locations;  // Of its other directions.
  std::string host_warning;                           // See ArchivedPoints::describe_newer_host_points.
};

// Creates a fenced group with empty journals for each selected group of the archive. It needs no coordinator.
Task<Result<Json>> import_archive(ApplianceContext& appliance, AdminRequest request);
Task<Result<CommandPlan>> describe_import_plan(AdminRequest request);

// Reads the history of the group `group_id`, which this site has lost.
Task<Result<ImportedHistory>> read_lost_history(ApplianceContext& appliance, std::string url, uint64_t group_id);
// Gives the new group `spec` the streams of `history` and a later generation, so that it offers the archived points
// as an import does. It fails, and leaves `spec` unchanged, unless both have the same volumes.
Status continue_lost_history(const ApplianceContext& appliance, const ImportedHistory& history, pb::GroupSpec& spec,
                             uint32_t& last_volume_id);

// Makes an imported group write its later history to the same URL, once a failover has begun `spec.generation`.
void start_imported_archive(pb::GroupSpec& spec);

// Precedes a change of the archive's URL to `next_url`. The points at other URLs are no longer offered, and their
// images up to `last_gsn` stay readable. The imported directories and fork parents at `next_url` offer theirs again.
Status detach_archives(pb::GroupSpec& spec, const std::string& next_url, Gsn last_gsn);

}  // namespace tidemark::coordinator
