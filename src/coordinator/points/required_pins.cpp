#include "coordinator/points/required_pins.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <set>

#include "base/check.h"
#include "coordinator/points/final_cut.h"
#include "coordinator/points/provisional_points.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

// These derive from the newest offered point, and stay unchanged while there is none.
constexpr std::array kLatestPointOwners{pb::PIN_OWNER_LATEST_POINT, pb::PIN_OWNER_SESSION_END, pb::PIN_OWNER_FLOOR,
                                        pb::PIN_OWNER_CONFIRMED_POINT};
constexpr std::array kOtherDerivedOwners{pb::PIN_OWNER_NEWER_POINT, pb::PIN_OWNER_CONSISTENT_IMAGE,
                                         pb::PIN_OWNER_PRODUCTION_IMAGE};

bool depends_on_latest_point(const Pin& pin) { return std::ranges::count(kLatestPointOwners, pin.owner()) > 0; }

std::vector<Pin> compute_latest_point_pins(const GroupSnapshot& group, const pb::Cut& trim_cut) {
  std::vector<Pin> pins;
  const std::optional<Point> latest = group.points.find_latest_point();
  if (!latest) {
    std::ranges::copy_if(group.retention.pins(), std::back_inserter(pins), depends_on_latest_point);
    return pins;
  }
  const Gsn trim_gsn = from_proto(trim_cut.point());
  pins = compute_session_pins(group.retention, group.points, *latest, trim_cut);
  std::ranges::move(compute_confirmed_point_pins(group.points, trim_gsn), std::back_inserter(pins));
  const auto exceeds_latest = [&](const auto& entry) { return from_proto(entry.second) > latest->gsn; };
  if (const Pin* floor = find_pin(group.retention, kFloorPin);
      floor != nullptr && std::any_of(floor->cut().overrides().begin(), floor->cut().overrides().end(), exceeds_latest))
    pins.push_back(*floor);
  if (latest->gsn < trim_gsn) {
    TIDEMARK_PROBE("coordinator_latest_point_pinned");
    pins.push_back(make_pin(kLatestPin, *latest));
  }
  return pins;
}

// The GSNs in which an exclusion of hosts can find a newer point than `after`.
struct NewerInterval {
  Gsn after;
  Gsn last;
};

std::vector<NewerInterval> list_newer_intervals(const GroupSnapshot& group) {
  std::vector<NewerInterval> intervals{{group.points.find_latest_point().value_or(Point{}).gsn, kMaximumGsn}};
  if (const Pin* served = find_pin(group.retention, kServedPin)) {
    intervals.push_back({from_proto(served->cut().point()),
                         get_generation_boundary(group.state.newer_points().source_generation() + 1)});
  }
  return intervals;
}

// Returns the newer points of `interval` that trimming to `trim_gsn` is about to pass.
std::vector<Point> list_passed_points(const GroupSnapshot& group, NewerInterval interval, Gsn trim_gsn) {
  const OfferedPoints& points = group.points;
  HostSet stopped_hosts;
  for (const pb::StreamSpec& stream : group.spec.streams()) stopped_hosts.insert(stream.host());
  std::vector<Point> passed_points;
  std::multimap<Gsn, std::string> hosts_by_gsn;
  for (const auto& [host, point] : points.list_untrimmed_host_points(interval.last)) {
    stopped_hosts.erase(host);
    hosts_by_gsn.emplace(point.gsn, host);
    passed_points.push_back(point);
  }
  for (const auto& [gsn, host] : hosts_by_gsn) {
    passed_points.push_back(points.find_latest_point(stopped_hosts, interval.last).value_or(Point{}));
    if (passed_points.back().gsn >= trim_gsn) break;
    stopped_hosts.insert(host);
  }
  std::erase_if(passed_points, [&](Point point) { return point.gsn <= interval.after || point.gsn >= trim_gsn; });
  return passed_points;
}

// The other hosts are often in a resync, so each such pin would cost them another copy of what they rewrite.
Pin make_newer_point_pin(const GroupSnapshot& group, const PinId& id, Point point) {
  const HostSet excluded_hosts = group.points.list_uncovering_hosts(point.gsn);
  Pin pin = make_pin(id, point, excluded_hosts);
  for (const pb::StreamSpec& stream : group.spec.streams()) {
    if (excluded_hosts.contains(stream.host())) pin.add_omitted_stream_ids(stream.id());
  }
  return pin;
}

std::vector<Pin> compute_newer_point_pins(const GroupSnapshot& group, Gsn trim_gsn) {
  const Gsn previous_trim_gsn = from_proto(group.retention.trim_point());
  std::vector<Point> candidates;
  for (const NewerInterval interval : list_newer_intervals(group)) {
    if (interval.after >= trim_gsn) continue;
    for (const Pin& pin : group.retention.pins()) {
      const Point point = get_pin_point(pin);
      if (pin.owner() != pb::PIN_OWNER_NEWER_POINT || point.gsn <= interval.after) continue;
      const auto latest = group.points.find_latest_point(to_host_set(pin.excluded_hosts()), interval.last);
      if (latest && latest->gsn == point.gsn) candidates.push_back(point);
    }
    if (trim_gsn == previous_trim_gsn || interval.last < previous_trim_gsn) continue;
    std::ranges::copy(list_passed_points(group, interval, trim_gsn), std::back_inserter(candidates));
  }
  std::vector<Pin> pins;
  for (const Point point : select_distant_points(std::move(candidates), kMaximumNewerPointPinCount)) {
    const PinId id{pb::PIN_OWNER_NEWER_POINT, format_gsn(point.gsn)};
    const Pin* existing = find_pin(group.retention, id);
    if (existing == nullptr) TIDEMARK_PROBE("coordinator_exclusion_point_pinned");
    pins.push_back(existing != nullptr ? *existing : make_newer_point_pin(group, id, point));
  }
  return pins;
}

Gsn get_consistent_image_gsn(const pb::StreamSummary& summary) {
  return get_read_gsn(summary, get_consistent_gsn(summary));
}

// Returns a pin of each stream's image at `get_gsn`. It has no overrides if `trim_cut` passes none that is readable.
Pin compute_host_image_pin(const GroupSnapshot& group, const pb::Cut& trim_cut, pb::PinOwner owner,
                           Gsn (*get_gsn)(const pb::StreamSummary&)) {
  Pin pin = make_pin({owner}, {});
  for (const pb::StreamSpec& stream : group.spec.streams()) {
    const pb::StreamSummary* summary = group.points.find_summary(stream.id());
    if (summary == nullptr || !summary->has_consistent_gsn() || !is_active(stream)) continue;
    const Gsn gsn = get_gsn(*summary);
    if (gsn.is_zero() || gsn >= get_stream_gsn(trim_cut, stream.id()) ||
        !is_gsn_readable(group.retention, stream.id(), gsn))
      continue;
    if (pin.cut().overrides().empty()) *pin.mutable_cut() = trim_cut;
    (*pin.mutable_cut()->mutable_overrides())[stream.id()] = to_proto(gsn);
  }
  return pin;
}

}  // namespace

std::vector<Pin> compute_required_pins(const GroupSnapshot& group, const pb::Cut& trim_cut) {
  std::vector<Pin> pins = compute_latest_point_pins(group, trim_cut);
  std::ranges::move(compute_newer_point_pins(group, from_proto(trim_cut.point())), std::back_inserter(pins));
  for (const Pin& pin :
       {compute_host_image_pin(group, trim_cut, pb::PIN_OWNER_CONSISTENT_IMAGE, get_consistent_image_gsn),
        compute_host_image_pin(group, trim_cut, pb::PIN_OWNER_PRODUCTION_IMAGE, get_production_end_gsn)}) {
    if (!pin.cut().overrides().empty()) pins.push_back(pin);
  }
  return pins;
}

void replace_required_pins(pb::Retention& retention, std::vector<Pin> pins) {
  std::set<PinId> required_ids;
  for (const Pin& pin : pins) required_ids.insert(get_pin_id(pin));
  erase_elements(*retention.mutable_pins(), [&](const Pin& pin) {
    const bool is_derived = depends_on_latest_point(pin) || std::ranges::count(kOtherDerivedOwners, pin.owner()) > 0;
    return is_derived && !required_ids.contains(get_pin_id(pin));
  });
  for (Pin& pin : pins) set_pin(retention, std::move(pin));
}

std::vector<Point> select_distant_points(std::vector<Point> points, size_t count) {
  std::ranges::sort(points, {}, &Point::gsn);
  points.erase(std::ranges::unique(points, {}, &Point::gsn).begin(), points.end());
  std::multimap<Duration, Point, std::greater<>> points_by_distance;
  WallTime previous_time;
  for (const Point& point : points) {
    const Duration distance = point.time - std::exchange(previous_time, point.time);
    points_by_distance.emplace(&point == &points.back() ? Duration::max() : distance, point);
  }
  std::vector<Point> selected_points;
  for (const auto& [distance, point] : points_by_distance) {
    if (selected_points.size() < count) selected_points.push_back(point);
  }
  return selected_points;
}

}  // namespace tidemark::coordinator
