#include "coordinator/points/time_resolution.h"

#include <algorithm>

#include "base/units.h"
#include "control/admin/relative_time.h"

namespace tidemark::coordinator {

void append_labels(const OfferedRange& range, std::vector<Point>& labels) {
  if (range.has_first_label) labels.push_back(range.first);
  if (range.has_last_label) labels.push_back(range.last);
}

Duration compute_point_age(Point point, Point latest_arrival, WallTime now) {
  return now - std::min({point.time, point.gsn <= latest_arrival.gsn ? latest_arrival.time : now, now});
}

std::string format_neighbour(const std::optional<Point>& point) {
  return point ? fmt::format("{} ({})", point->gsn, format_time(point->time)) : "none";
}

Result<WallTime> parse_absolute_or_relative_time(std::string_view text, WallTime now) {
  return is_relative_time(text) ? parse_relative_time(text, now) : parse_time(text);
}

Point label_gsn(Gsn gsn, std::vector<Point> labels, const OfferedRange& range) {
  // A GSN without a label has no write, so the preceding label names the same image.
  std::erase_if(labels, [&](const Point& label) { return label.gsn > gsn; });
  const Point preceding = labels.empty() ? range.first : std::ranges::max(labels, {}, &Point::gsn);
  const bool is_in_range = preceding.gsn >= range.first.gsn;
  return {gsn, is_in_range ? preceding.time : std::max(preceding.time, range.first.time)};
}

void append_labels(const pb::FindLabel::Reply& reply, std::vector<Point>& labels) {
  if (reply.has_preceding()) labels.push_back(from_proto(reply.preceding()));
  if (reply.has_following()) labels.push_back(from_proto(reply.following()));
  if (reply.has_backward()) labels.push_back(from_proto(reply.backward()));
}

std::string describe_backward_labels(const TimeResolution& resolution) {
  return resolution.has_backward_labels
             ? "the sequencer's clock ran backwards, so later points also have labels at or before "
               "this time; select those by point"
             : "";
}

ResolvedPoint round_time_down(WallTime time, Point kept, const std::string& warning) {
  const std::string rounding = fmt::format("the history at time={} is thinned, so point={} is {} earlier",
                                           format_time(time), kept.gsn, format_duration(time - kept.time));
  return {kept, warning.empty() ? rounding : rounding + "; " + warning, time - kept.time};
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
