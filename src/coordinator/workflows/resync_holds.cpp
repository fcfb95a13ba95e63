#include "coordinator/workflows/resync_holds.h"

#include <fmt/ranges.h>

#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Below this version, a coordinator of release 0.6.0 can take over, which reads and writes only `resync_hold_gsn`.
constexpr uint16_t kStreamResyncHoldClusterVersion = 5;

// Returns the GSN that applies to all streams: `resync_hold_gsn`, unless it only repeats a stream's entry.
Gsn get_shared_hold_gsn(const pb::CoordinatorState& state) {
  const Gsn gsn = from_proto(state.resync_hold_gsn());
  const auto has_reached_gsn = [gsn](const auto& entry) { return from_proto(entry.second) >= gsn; };
  return std::ranges::any_of(state.resync_hold_gsns(), has_reached_gsn) ? Gsn() : gsn;
}

// A range is numbered when its resync ends at the host, so the ranges of different streams arrive in any order.
std::optional<RangeStart> find_unheld_resync(const OfferedPoints& points, const pb::CoordinatorState& state,
                                             StreamId stream_id, Gsn shared_gsn) {
  Gsn held_gsn = shared_gsn;
  if (const auto entry = state.resync_hold_gsns().find(stream_id); entry != state.resync_hold_gsns().end())
    held_gsn = std::max(held_gsn, from_proto(entry->second));
  return points.find_range_start(stream_id, held_gsn, {pb::GAP_REASON_CACHE_LOSS, pb::GAP_REASON_REPLACED_BLOCKS});
}

void record_held_resync(JournaledGroup& group, GroupDraft& draft, StreamId stream_id, Gsn start_gsn) {
  pb::CoordinatorState& state = draft.state.edit_value();
  auto& held_gsns = *state.mutable_resync_hold_gsns();
  if (const Gsn shared_gsn = get_shared_hold_gsn(state); !shared_gsn.is_zero()) {
    for (const pb::StreamSpec& stream : draft.spec->streams()) held_gsns[stream.id()] = to_proto(shared_gsn);
  }
  held_gsns[stream_id] = to_proto(start_gsn);
  Gsn highest_gsn;
  for (auto entry = held_gsns.begin(); entry != held_gsns.end();) {
    if (find_stream(*draft.spec, entry->first) == nullptr) {
      entry = held_gsns.erase(entry);
    } else {
      highest_gsn = std::max(highest_gsn, from_proto((entry++)->second));
    }
  }
  state.clear_resync_hold_gsn();
  if (group.runtime.get_cluster_version().get_storage_version() < kStreamResyncHoldClusterVersion)
    *state.mutable_resync_hold_gsn() = to_proto(highest_gsn);
}

}  // namespace

bool hold_points_before_resyncs(JournaledGroup& group, GroupDraft& draft) {
  const OfferedPoints& points = group.copies.get_points();
  if (!points.list_unknown_streams().empty()) return false;
  const Gsn shared_gsn = get_shared_hold_gsn(*draft.state);
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    const std::optional<RangeStart> start = find_unheld_resync(points, *draft.state, stream.id(), shared_gsn);
    if (!start) continue;
    TIDEMARK_PROBE("coordinator_point_before_resync_held");
    hold_stream_contents(group, draft,
                         {.cause = pb::HOLD_CAUSE_RESYNC,
                          .stream_ids = {stream.id()},
                          .last_gsn = get_previous_gsn(start->gsn),
                          .is_indefinite = start->preceding_gap_reason == pb::GAP_REASON_REPLACED_BLOCKS});
    record_held_resync(group, draft, stream.id(), start->gsn);
    return true;  // The holds of one resync fit into a transaction. The next pass continues.
  }
  return false;
}

std::string describe_unconfirmed_resyncs(const GroupStore& store) {
  std::vector<std::string> names;
  for (const Bookmark& bookmark : list_held_bookmarks(store)) {
    if (bookmark->cause() == pb::HOLD_CAUSE_RESYNC && bookmark->is_held_indefinitely())
      names.push_back(bookmark->name());
  }
  if (names.empty()) return "";
  return fmt::format(
      "a host has lost power or returned with a disk that may be old, and its resync has replaced replicated "
      "blocks, which bookmarks={0} hold. Check the application's data, and roll back if it is outdated. Then confirm "
      "with `tidemark bookmark delete {1} {2}`",
      fmt::join(names, ","), store.get_group_name(), names.front());
}

}  // namespace tidemark::coordinator
