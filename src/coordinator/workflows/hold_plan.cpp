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

// Returns the newest point after `after` of each host with a stream for whose last write `is_newer` returns true.
std::vector<Point> list_host_points(const GroupSnapshot& group, Gsn after, Gsn last_gsn,
                                    const std::function<bool(const pb::StreamSpec&, Gsn)>& is_newer) {
  const std::map<std::string, Point> points_by_host = group.points.list_latest_host_points(last_gsn);
  std::vector<Point> points;
  for (const pb::StreamSpec& stream : group.spec.streams()) {
    const pb::StreamSummary* summary = group.points.find_summary(stream.id());
    const auto entry = points_by_host.find(stream.host());
    if (summary != nullptr && entry != points_by_host.end() && entry->second.gsn > after &&
        is_newer(stream, from_proto(summary->last_write().gsn())))
      points.push_back(entry->second);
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

std::vector<Hold> plan_newest_holds(const GroupSnapshot& group, pb::HoldCause cause, const HostSet& hosts,
                                    Gsn last_gsn) {
  std::vector<Hold> holds;
  if (auto latest = ImageCut::select_latest(group, {}, last_gsn)) holds.push_back({cause, std::move(*latest)});
  const Gsn latest_gsn = holds.empty() ? Gsn() : holds.front().cut.get_base_gsn();
  const auto is_newer = [&](const pb::StreamSpec& stream, Gsn last_write) {
    return hosts.contains(stream.host()) && last_write > latest_gsn;
  };
  const size_t count =
      std::min(kMaximumHoldCount - 1, kMaximumHostNameCount / (list_active_hosts(group.spec).size() + 1));
  std::vector<Point> points = select_distant_points(list_host_points(group, latest_gsn, last_gsn, is_newer), count);
  std::ranges::sort(points, {}, &Point::gsn);
  append_holds(group, cause, points, holds);
  return holds;
}

std::vector<Hold> plan_newer_holds(const GroupSnapshot& group, const ImageCut& cut) {
  const auto is_newer = [&](const pb::StreamSpec& stream, Gsn last_write) {
    return last_write > cut.find_stream_gsn(stream.id()).value_or(kMaximumGsn);
  };
  const std::vector<Point> points = list_host_points(group, cut.get_base_gsn(), kMaximumGsn, is_newer);
  std::vector<Hold> holds;
  append_holds(group, pb::HOLD_CAUSE_FAILOVER, select_distant_points(points, kMaximumNewerHoldCount), holds);
  return holds;
}

}  // namespace tidemark::coordinator
