// Conclusions from a group's ArchiveProgress.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// The combined reports of every part of the archive. A part without a report counts as neither locked nor scrubbed.
struct ArchiveUpkeepState {
  uint64_t stored_bytes = 0;
  uint64_t undeletable_bytes = 0;
  WallTime locked_until;
  WallTime scrub_time = WallTime::max();
  bool is_requested_scrub_complete = false;
  uint64_t damaged_span_count = 0;
  std::string damage;
  std::string problem;
};

// Returns the newest point up to which nothing is left to archive, or zero.
Point find_archived_point(RestorableGroup& group);
// Whether the last archived range of each stream of the image at `gsn` contains it. Otherwise `gsn` may be in a gap.
bool is_in_last_archived_ranges(RestorableGroup& group, Gsn gsn);
ArchiveUpkeepState combine_archive_reports(const RestorableGroup& group);
// Returns the time until which the needed objects of both directions are known to be locked.
WallTime get_archive_locked_until(const RestorableGroup& group, const PairedDirection& paired);
// The field `archive` of the status. Null without an archive.
Json describe_archive(RestorableGroup& group, const PairedDirection& paired);
// Adds the lock, and a reason if the archive is behind or damaged, or its upkeep fails.
void add_archive_reasons(RestorableGroup& group, pb::RecoveryReport& report);
// The archive may still need the definitions and the data of the volumes that the images from this GSN on have.
Gsn get_oldest_unarchived_gsn(RestorableGroup& group);

}  // namespace tidemark::coordinator
