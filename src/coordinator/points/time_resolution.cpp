#include "coordinator/points/time_resolution.h"

#include <algorithm>

namespace tidemark::coordinator {

void append_labels(const OfferedRange& range, std::vector<Point>& labels) {
  if (range.has_first_label) labels.push_back(range.first);
  if (range.has_last_label) labels.push_back(range.last);
}

TimeResolution resolve_time(WallTime time, std::vector<Point> labels, const std::vector<OfferedRange>& ranges) {
  for (const OfferedRange& range : ranges) append_labels(range, labels);
  std::ranges::sort(labels, {}, [](const Point& label) { return std::pair(label.gsn, label.time); });
  const auto exceeds_time = [&](const Point& label) { return label.time > time; };
  const auto following = std::ranges::find_if(labels, exceeds_time);
  TimeResolution resolution{.has_backward_labels = !std::all_of(following, labels.end(), exceeds_time)};
  if (following == labels.begin()) return resolution;
  const Point preceding = *std::prev(following);
  resolution.position = preceding.gsn;
  const auto range =
      std::ranges::find_if(ranges, [&](const auto& candidate) { return candidate.contains(preceding.gsn); });
  if (range == ranges.end()) return resolution;
  // After the end of a range, writes may have been acknowledged without a label.
  if (preceding.time == time || (following != labels.end() && range->contains(following->gsn))) {
    resolution.point = preceding;
  }
  return resolution;
}

}  // namespace tidemark::coordinator
