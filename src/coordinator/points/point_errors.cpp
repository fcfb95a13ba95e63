#include "coordinator/points/point_errors.h"

#include "base/units.h"
#include "coordinator/points/time_resolution.h"

namespace tidemark::coordinator {

std::unexpected<Error> make_not_offered_error(const GroupSnapshot& group, const std::string& subject, Gsn position,
                                              const HostSet& excluded_hosts) {
  const OfferedPoints& points = group.points;
  std::optional<Point> earlier;
  std::optional<Point> later;
  if (const auto range = points.find_range_at_or_before(position, excluded_hosts)) earlier = range->last;
  if (const auto range = points.find_range_at_or_after(earlier ? get_next_gsn(earlier->gsn) : Gsn{}, excluded_hosts)) {
    later = range->first;
  }
  std::string cause = "the group offers no point yet";
  if (earlier && later) {
    cause = fmt::format("it is in a gap ({})", points.describe_gap(earlier->gsn, later->gsn, excluded_hosts));
  } else if (earlier) {
    cause = "it is after the latest offered point";
  } else if (later) {
    cause = "it was trimmed or precedes the group's history";
  }
  return make_error(
      ErrorCode::kPointNotOffered,
      "{} is not offered in group={}: {}; nearest offered point before: {}; nearest offered point after: {}", subject,
      group.spec.name(), cause, format_neighbour(earlier), format_neighbour(later));
}

Status check_point_is_offered(const GroupSnapshot& group, Gsn gsn, const HostSet& excluded_hosts) {
  if (group.points.is_offered(gsn, excluded_hosts)) return {};
  Error error = make_not_offered_error(group, "point=" + format_gsn(gsn), gsn, excluded_hosts).error();
  HostSet hosts = group.points.list_uncovering_hosts(gsn);
  hosts.insert(excluded_hosts.begin(), excluded_hosts.end());
  if (group.points.is_offered(gsn, hosts))
    error.message += "; the other hosts' volumes are offered at this point with " + format_exclusion_options(hosts);
  return std::unexpected(std::move(error));
}

}  // namespace tidemark::coordinator
