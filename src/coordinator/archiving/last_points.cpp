#include "coordinator/archiving/last_points.h"

#include <ranges>

#include "coordinator/archiving/archived_points.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

std::vector<Point> list_last_host_points(const ArchivedPoints& points, const pb::ArchivedGroup::Layout& layout,
                                         Gsn gsn) {
  std::map<std::string, Point> points_by_host;
  for (const pb::ArchivedGroup::Volume& volume : layout.volumes()) {
    const auto& ranges = points.get_view(volume.stream_id())->stream.summary().ranges();
    const auto later = std::ranges::upper_bound(ranges, gsn, {}, get_range_first_gsn);
    if (later == ranges.begin() || get_range_last_gsn(later[-1]) >= gsn) continue;
    Point& point = points_by_host.try_emplace(volume.host(), Point{kMaximumGsn}).first->second;
    point = std::ranges::min(point, from_proto(later[-1].last()), {}, &Point::gsn);
  }
  const auto host_points = std::views::values(points_by_host);
  return {host_points.begin(), host_points.end()};
}

}  // namespace

Task<Result<LastPoints>> read_last_points(archive::Archive opened, pb::ArchivedGroup definition, Point label,
                                          const OfferedPoints& journal) {
  LastPoints result;
  const auto layouts = std::exchange(*definition.mutable_layouts(), {});
  // Each layout is loaded alone, so that a damaged stream of an earlier one does not prevent its own expiry.
  for (auto layout = layouts.rbegin(); layout != layouts.rend() && result.group_point.gsn.is_zero(); ++layout) {
    if (from_proto(layout->after_gsn()) >= label.gsn) continue;
    definition.clear_layouts();
    *definition.add_layouts() = *layout;
    CO_ASSIGN_OR_RETURN(ArchivedPoints points, co_await ArchivedPoints::load_points(opened, definition));
    points.omit_withdrawn_points(journal);
    if (label.gsn <= from_proto(layout->last_gsn()))
      result.host_points = list_last_host_points(points, *layout, label.gsn);
    for (const OfferedRange& range : points.get_ranges()) {
      if (range.first.gsn <= label.gsn) result.group_point = range.contains(label.gsn) ? label : range.last;
    }
  }
  co_return result;
}

}  // namespace tidemark::coordinator
