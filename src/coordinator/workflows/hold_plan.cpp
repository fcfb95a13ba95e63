#include "coordinator/workflows/hold_plan.h"

#include <algorithm>
#include <functional>

#include "control/store/control_store.h"
#include "coordinator/points/required_pins.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Each hold is one operation of an etcd transaction.
constexpr size_t kMaximumHoldCount = kMaximumTransactionOperations / 2;
// Each hold can also list every other host. This bounds their sum, and so the size of the transaction.
constexpr size_t kMaximumHostNameCount = 4096;
constexpr size_t kMaximumNewerHoldCount = 4;
constexpr size_t kMaximumResyncHoldCountPerHost = 16;
// The limited and the indefinite ones together leave room below kMaximumAutomaticHoldCount.
constexpr size_t kMaximumResyncHoldCount = 96;

// Returns the newest point up to `last_gsn` of each of `stream_ids` whose content at that point `cut` lacks.
std::vector<Point> list_unheld_points(const GroupSnapshot& group, const ImageCut* cut,
                                      const std::vector<StreamId>& stream_ids, Gsn last_gsn) {
  const std::map<std::string, Point> points_by_host = group.points.list_latest_host_points(last_gsn);
  const std::set<StreamId> selected_ids(stream_ids.begin(), stream_ids.end());
  std::vector<Point> points;
  for (const pb::StreamSpec& stream : group.spec.streams()) {
    const pb::StreamSummary* summary = group.points.find_summary(stream.id());
    const auto entry = points_by_host.find(stream.host());
    if (summary == nullptr || entry == points_by_host.end() || !selected_ids.contains(stream.id())) continue;
    const std::optional<Point> point = group.points.has_stream_at(entry->second.gsn, stream.id())
                                           ? entry->second
                                           : group.points.find_latest_stream_point(stream.id(), last_gsn);
    if (!point) continue;
    const std::optional<Gsn> held_gsn = cut != nullptr ? cut->find_stream_gsn(stream.id()) : std::nullopt;
    if (!held_gsn || (point->gsn > cut->get_base_gsn() && from_proto(summary->last_write().gsn()) > *held_gsn))
      points.push_back(*point);
  }
  return points;
}

void append_holds(const GroupSnapshot& group, pb::HoldCause cause, const std::vector<Point>& points,
                  std::vector<Hold>& holds) {
  for (const Point point : points) {
    if (auto cut = ImageCut::select_offered(group, point, group.points.list_uncovering_hosts(point.gsn)))
      holds.push_back({cause, std::move(*cut)});
  }
}

}  // namespace

std::vector<Hold> plan_newest_holds(const GroupSnapshot& group, pb::HoldCause cause,
                                    const std::vector<StreamId>& stream_ids, Gsn last_gsn) {
  std::vector<Hold> holds;
  const Result<ImageCut> latest = ImageCut::select_latest(group, {}, last_gsn);
  const auto is_in_latest = [&](StreamId stream_id) { return latest->find_stream_gsn(stream_id).has_value(); };
  if (latest && std::ranges::any_of(stream_ids, is_in_latest)) holds.push_back({cause, *latest});
  const size_t count =
      std::min(kMaximumHoldCount - 1, kMaximumHostNameCount / (list_active_hosts(group.spec).size() + 1));
  std::vector<Point> points =
      select_distant_points(list_unheld_points(group, latest ? &*latest : nullptr, stream_ids, last_gsn), count);
  std::ranges::sort(points, {}, &Point::gsn);
  append_holds(group, cause, points, holds);
  return holds;
}

std::vector<Hold> plan_newer_holds(const GroupSnapshot& group, const ImageCut& cut) {
  const std::vector<Point> points = list_unheld_points(group, &cut, cut.get_stream_ids(), kMaximumGsn);
  std::vector<Hold> holds;
  append_holds(group, pb::HOLD_CAUSE_FAILOVER, select_distant_points(points, kMaximumNewerHoldCount), holds);
  return holds;
}

// A host's oldest hold stays, because it alone has the content from before that series of resyncs.
std::optional<size_t> select_excess_resync_hold(const std::vector<const pb::BookmarkRecord*>& bookmarks,
                                                bool is_group_locked) {
  const bool exceeds_total = bookmarks.size() > kMaximumResyncHoldCount;
  if (is_group_locked && !exceeds_total) return std::nullopt;
  // The records of release 0.6.0 name no host.
  const auto list_hosts = [](const pb::BookmarkRecord* bookmark) {
    return bookmark->protected_hosts().empty() ? HostSet{""} : to_host_set(bookmark->protected_hosts());
  };
  std::map<std::string, std::vector<size_t>> indexes_by_host;
  for (size_t index = 0; index < bookmarks.size(); ++index) {
    for (const std::string& host : list_hosts(bookmarks[index])) indexes_by_host[host].push_back(index);
  }
  // Above the total, the host with the most holds loses one.
  size_t selected_index = 1;
  size_t selected_count = 0;
  for (size_t index = 1; index < bookmarks.size(); ++index) {
    size_t hold_count = bookmarks.size();
    for (const std::string& host : list_hosts(bookmarks[index])) {
      const std::vector<size_t>& indexes = indexes_by_host.at(host);
      hold_count = std::min(hold_count, index == indexes.front() || index == indexes.back() ? 0 : indexes.size());
    }
    if (hold_count > selected_count) std::tie(selected_index, selected_count) = std::pair(index, hold_count);
  }
  return exceeds_total || selected_count > kMaximumResyncHoldCountPerHost ? std::optional(selected_index)
                                                                          : std::nullopt;
}

}  // namespace tidemark::coordinator
