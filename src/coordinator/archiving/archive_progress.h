// What a coordinator knows about its group's archive.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "archive/retained_points.h"
#include "control/archive_state.pb.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

class ArchivedHistory;

struct ArchiveProgress {
  std::string url;  // The other fields are about this archive.
  MonotonicTime start_time;
  Point defined_point;                  // The latest point when the archive's newest definition was built.
  Point defined_label;                  // Likewise, the newest label of any stream.
  Point last_archived_point;            // The result of find_archived_point where the journal cannot decide it.
  Gsn last_complete_gsn;                // Of the newest definition.
  uint32_t cluster_version = 0;         // Likewise.
  std::set<Gsn> unarchived_hold_gsns;   // See update_archived_holds.
  std::optional<Gsn> last_defined_gsn;  // No archived point exceeds it. Absent until the definition has been read.
  Point newest_snapshot_point;
  std::optional<archive::RetainedPoints> retained_points;  // The last ones that were sent to the streams.
  Point window_start;                                      // See get_window_start.
  std::string problem;                                     // Of writing the definition.
  std::optional<uint64_t> conflicting_directory_id;        // See find_conflicting_directory.
  std::shared_ptr<const ArchivedHistory> history;  // Null unless the group has other directories, which are readable.
  std::map<StreamId, pb::StreamArchiveReport> streams;
  std::map<StreamId, pb::StreamArchiveReport> retired_streams;
  WallTime locked_until;            // Of the keys and the definitions.
  WallTime directory_locked_until;  // Of every object, while the directory has no writer.
  uint64_t undeletable_definition_bytes = 0;
  uint64_t undeletable_stream_bytes = 0;  // Of the streams that no point has.
  uint64_t scrub_id = 0;                  // See pb::ExchangeArchiveState.
  uint64_t completed_scrub_id = 0;        // For the keys and the definition.
};

}  // namespace tidemark::coordinator
