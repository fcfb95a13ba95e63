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

// Returns the newest label up to `limit` before which nothing is left to archive, or zero. It can be in a gap.
Point find_archived_label(RestorableGroup& group, Point limit);
// Returns the last point up to `label`, or nullopt if the journal may have trimmed it. Zero if `label` is zero.
std::optional<Point> find_last_journal_point(RestorableGroup& group, Point label);
// Returns the newest point up to which nothing is left to archive, or zero.
Point find_archived_point(RestorableGroup& group);
ArchiveUpkeepState combine_archive_reports(const RestorableGroup& group);
// Returns the time until which the needed objects of both directions are known to be locked.
WallTime get_archive_locked_until(const RestorableGroup& group, const PairedDirection& paired);
// The field `archive` of the status. Null without an archive.
Json describe_archive(RestorableGroup& group, const PairedDirection& paired);
// Adds the lock, and a reason if the archive is behind or damaged, or its upkeep fails.
void add_archive_reasons(RestorableGroup& group, pb::RecoveryReport& report);

}  // namespace tidemark::coordinator
