#include "coordinator/points/provisional_points.h"

#include "base/check.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

// Returns the GSN before each interval that needs a pin.
std::set<Gsn> list_interval_starts(const OfferedPoints& points, Gsn trim_gsn) {
  std::set<Gsn> gsns;
  for (const StreamId stream_id : points.list_streams_at(kMaximumGsn)) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    if (summary == nullptr) continue;
    if (summary->has_provisional()) gsns.insert(from_proto(summary->provisional().after()));
    for (const pb::ProvisionalInterval& interval : summary->withdrawn()) {
      const std::optional<OfferedRange> following =
          points.find_range_at_or_after(get_next_gsn(from_proto(interval.last())));
      if (!following || following->first.gsn > trim_gsn) gsns.insert(from_proto(interval.after()));
    }
  }
  return gsns;
}

}  // namespace

std::vector<Pin> compute_confirmed_point_pins(const OfferedPoints& points, Gsn trim_gsn) {
  std::vector<Pin> pins;
  for (const Gsn gsn : list_interval_starts(points, trim_gsn)) {
    const std::optional<Point> point = points.find_latest_point({}, gsn);
    if (!point || point->gsn >= trim_gsn) continue;
    TIDEMARK_PROBE("coordinator_confirmed_point_pinned");
    pins.push_back(make_pin({pb::PIN_OWNER_CONFIRMED_POINT, format_gsn(point->gsn)}, *point));
  }
  return pins;
}

void mark_provisional_point(Json& description, const OfferedPoints& points, const pb::Cut& cut,
                            const std::vector<StreamId>& stream_ids) {
  for (const StreamId stream_id : stream_ids) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    if (summary != nullptr && contains_gsn(summary->provisional(), get_stream_gsn(cut, stream_id)))
      description["provisional"] = true;
  }
}

std::string describe_provisional_point(const pb::GroupSpec& spec, const OfferedPoints& points, Gsn point,
                                       const HostSet& excluded_hosts) {
  std::vector<StreamId> stream_ids;
  Gsn confirmed_gsn = point;
  for (const StreamId stream_id : points.list_streams_at(point, excluded_hosts)) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    if (summary == nullptr || !contains_gsn(summary->provisional(), point)) continue;
    stream_ids.push_back(stream_id);
    confirmed_gsn = std::min(confirmed_gsn, from_proto(summary->provisional().after()));
  }
  if (stream_ids.empty()) return "";
  const std::optional<Point> confirmed = points.find_latest_point(excluded_hosts, confirmed_gsn);
  return fmt::format(
      "hosts={} restarted before point={}, and had not finished comparing their volumes with the recovery copy; if one "
      "came back with an old disk, {}",
      format_names(list_stream_hosts(spec, stream_ids)), point,
      confirmed
          ? fmt::format("run `failover {} --at {}`, the last point before that restart", spec.name(), confirmed->gsn)
          : "this image is inconsistent, and no earlier one is offered");
}

}  // namespace tidemark::coordinator
