#include "coordinator/workflows/newer_points.h"

#include <algorithm>

#include "coordinator/commands/exports.h"
#include "coordinator/points/pins.h"
#include "coordinator/workflows/holds.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

constexpr size_t kMaximumNewerHoldCount = 4;

// Hosts that fail together stop milliseconds apart, so it returns only the holds that add most history.
std::vector<Hold> plan_newer_holds(GroupContext& group, const pb::Cut& cut, const std::vector<StreamId>& stream_ids) {
  std::vector<StreamId> newer_ids = stream_ids;
  std::erase_if(newer_ids, [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    return summary == nullptr || from_proto(summary->last_write().gsn()) <= get_stream_gsn(cut, stream_id);
  });
  std::vector<Hold> candidates =
      plan_newest_holds(group, pb::HOLD_CAUSE_FAILOVER, list_stream_hosts(*group.store.get_spec(), newer_ids));
  std::ranges::sort(candidates, {}, [](const Hold& hold) { return hold.point.gsn; });
  std::multimap<Duration, Hold, std::greater<>> holds_by_added_time;
  WallTime previous_time;
  for (const Hold& hold : candidates) {
    const Duration added_time = hold.point.time - std::exchange(previous_time, hold.point.time);
    if (hold.point.gsn > from_proto(cut.point())) holds_by_added_time.emplace(added_time, hold);
  }
  std::vector<Hold> holds;
  for (const auto& [added_time, hold] : holds_by_added_time) {
    if (holds.size() < kMaximumNewerHoldCount) holds.push_back(hold);
  }
  return holds;
}

// Whether the last record of each of `stream_ids` is the revert record that began `generation`.
bool is_generation_unwritten(const OfferedPoints& points, const std::vector<StreamId>& stream_ids,
                             uint32_t generation) {
  return std::ranges::all_of(stream_ids, [&](StreamId stream_id) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    return summary != nullptr && from_proto(summary->last_write().gsn()) == Gsn{get_generation_base(generation), 1};
  });
}

}  // namespace

void hold_newer_points(GroupContext& group, GroupDraft& draft, const pb::Cut& cut,
                       const std::vector<StreamId>& stream_ids) {
  for (const Hold& hold : plan_newer_holds(group, cut, stream_ids)) {
    std::string name = hold_point(group, draft, hold);
    add_unique_element(*draft.state.edit_value().mutable_failover()->mutable_newer_bookmarks(), std::move(name));
  }
}

std::optional<Point> select_newer_point(GroupContext& group, GroupDraft& draft) {
  const OfferedPoints& points = group.copies.get_points();
  const HostSet excluded_hosts = to_host_set(draft.state->failover().excluded_hosts());
  const std::vector<StreamId> served_ids = list_served_streams(*draft.spec);
  const HostSet served_hosts = list_stream_hosts(*draft.spec, served_ids);
  const auto is_served = [&](const std::string& host) { return served_hosts.contains(host); };
  std::vector<Bookmark> bookmarks = list_bookmarks_by_point(group.store);
  std::erase_if(bookmarks, [&](const Bookmark& bookmark) {
    return std::ranges::count(draft.state->newer_points().bookmarks(), bookmark->name()) == 0 ||
           std::ranges::none_of(bookmark->excluded_hosts(), is_served) ||
           !points.is_offered(from_proto(bookmark->point().gsn()), excluded_hosts);
  });
  if (bookmarks.empty()) return std::nullopt;
  if (!is_generation_unwritten(points, served_ids, draft.state->newer_points().generation())) {
    draft.state.edit_value().mutable_failover()->set_unserved_bookmark(bookmarks.back()->name());
    return std::nullopt;
  }
  return points.find_range_at_or_before(from_proto(bookmarks.back()->point().gsn()), excluded_hosts)
      .transform([](const OfferedRange& range) { return range.last; });
}

void record_newer_points(GroupDraft& draft, bool serves_newer_point) {
  const bool is_first_failover = find_pin(*draft.retention, kFailbackBasePin) == nullptr;
  if (!is_first_failover && !serves_newer_point) return;
  pb::CoordinatorState& state = draft.state.edit_value();
  state.mutable_newer_points()->set_generation(draft.spec->generation());
  for (const std::string& name : state.failover().newer_bookmarks())
    add_unique_element(*state.mutable_newer_points()->mutable_bookmarks(), name);
}

}  // namespace tidemark::coordinator
