#include "journal/log/damaged_tail.h"

#include <ranges>

#include "journal/journal_state.h"
#include "journal/log/segment_replay.h"

namespace tidemark::journal {
namespace {

struct IntactPrefix {
  ReplayedSegment last_segment;
  std::optional<uint32_t> next_segment_id;  // Present if the last segment is indexed.
};

Result<std::optional<IntactPrefix>> find_intact_prefix(const Directory& directory) {
  JournalState state(directory);
  RETURN_IF_ERROR(state.load());
  const std::shared_ptr<const Layout> layout = state.get_view()->layout;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  std::optional<IntactPrefix> prefix;
  const Segment* predecessor = layout->segments.empty() ? nullptr : &layout->segments.get_last();
  for (uint32_t segment_id = layout->first_tail_segment_id;; ++segment_id) {
    Result<ReplayedSegment> replayed =
        replay_segment(directory, segment_id, kLastPosition, state.get_damage_log(), DamagedFrame::kEndsReplay);
    if (has_error_code(replayed, ErrorCode::kCorruption)) break;
    RETURN_IF_ERROR(replayed);
    if (!check_segment_follows(replayed->writable.segment, predecessor)) break;
    prefix = IntactPrefix{*std::move(replayed)};
    const WritableSegment& writable = prefix->last_segment.writable;
    predecessor = &writable.segment;
    if (writable.segment.descriptor.total.end_offset < writable.header.durable_end_offset) break;
    if (is_last_segment(writable, names)) return std::nullopt;
  }
  if (!prefix && predecessor != nullptr) {
    // The summary after the indexed segments was in the damaged one.
    ASSIGN_OR_RETURN(ReplayedSegment replayed,
                     replay_segment(directory, predecessor->descriptor.id, predecessor->descriptor.total.last_position,
                                    state.get_damage_log()));
    if (from_proto(replayed.summary.position()) == predecessor->descriptor.total.last_position)
      prefix = IntactPrefix{std::move(replayed), layout->first_tail_segment_id};
  }
  // A repair or a rebuild can raise the floor into the log.
  if (!prefix || from_proto(prefix->last_segment.summary.highest_gsn()) < layout->floor_gsn) {
    return make_error(ErrorCode::kCorruption, "the log in path={} is not intact up to oldest_retained_gsn={}",
                      directory.path, layout->floor_gsn);
  }
  return prefix;
}

}  // namespace

Result<std::optional<StreamPosition>> find_intact_position(const Directory& directory) {
  ASSIGN_OR_RETURN(const std::optional<IntactPrefix> prefix, find_intact_prefix(directory));
  if (!prefix) return std::nullopt;
  return from_proto(prefix->last_segment.summary.position());
}

Status discard_damaged_tail(const Directory& directory) {
  ASSIGN_OR_RETURN(std::optional<IntactPrefix> prefix, find_intact_prefix(directory));
  if (!prefix) return {};
  ReplayedSegment& last_segment = prefix->last_segment;
  const uint32_t last_segment_id = last_segment.writable.segment.descriptor.id;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  for (const std::string& name : std::views::reverse(names)) {
    if (parse_numbered_name(kSegmentPrefix, name).value_or(0) > last_segment_id)
      RETURN_IF_ERROR(directory.file_system.remove_path(directory.get_path(name)));
  }
  RETURN_IF_ERROR(directory.sync());
  if (prefix->next_segment_id) {
    RETURN_IF_ERROR(create_segment(directory, *prefix->next_segment_id, last_segment.summary, std::nullopt));
  } else {
    RETURN_IF_ERROR(reset_segment_end(last_segment.writable));
  }
  return {};
}

Result<bool> has_stored_batch(FileSystem& file_system, const std::string& path) {
  const Result<std::vector<std::string>> names = file_system.list_directory(path);
  if (has_error_code(names, ErrorCode::kNotFound)) return false;
  RETURN_IF_ERROR(names);
  std::optional<uint64_t> last_segment_id;
  for (const std::string& name : *names)
    last_segment_id = std::max(last_segment_id, parse_numbered_name(kSegmentPrefix, name));
  if (!last_segment_id || std::ranges::binary_search(*names, kIncompleteMarkerName)) return false;

  const Directory directory = make_masked_directory(file_system, path);
  DamageLog damage_log;
  const Result<ReplayedSegment> replayed =
      replay_segment(directory, static_cast<uint32_t>(*last_segment_id), kLastPosition, damage_log);
  if (has_error_code(replayed, ErrorCode::kCorruption)) return true;
  RETURN_IF_ERROR(replayed);
  return from_proto(replayed->summary.position()) != StreamPosition();
}

}  // namespace tidemark::journal
