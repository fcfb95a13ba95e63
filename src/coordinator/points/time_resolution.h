// Maps a wall-clock time to a point, given the time labels around it. It does no I/O.
#pragma once

#include <optional>
#include <vector>

#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

inline const std::string kLatestPointName = "latest";

struct ResolvedPoint {
  Point point;
  std::string warning;                      // Not empty if the time labels run backwards, and with `earlier_by`.
  std::optional<Duration> earlier_by;       // Set if a time lies between two kept points, and was rounded down.
  std::vector<uint64_t> paired_stream_ids;  // Of the image, if the point is the other direction's.
};

struct TimeResolution {
  std::optional<Point> point;  // Absent if the time is in a gap, trimmed or after the latest point.
  // A GSN that separates the offered points before the time from those after it.
  Gsn position;
  bool has_backward_labels = false;
};

// Appends those ends of `range` whose time is their own label.
void append_labels(const OfferedRange& range, std::vector<Point>& labels);
void append_labels(const pb::FindLabel::Reply& reply, std::vector<Point>& labels);

// `range` contains `gsn`. `labels` holds the last label of each stream at or before it.
Point label_gsn(Gsn gsn, std::vector<Point> labels, const OfferedRange& range);

// Accepts an RFC 3339 time or "DURATION ago".
Result<WallTime> parse_absolute_or_relative_time(std::string_view text, WallTime now);

// Finds the last labelled point before the first label that exceeds `time`. `labels` holds, for each stream, the first
// label that exceeds `time` and the one before it; further labels do no harm. `ranges` are all offered ranges.
TimeResolution resolve_time(WallTime time, std::vector<Point> labels, const std::vector<OfferedRange>& ranges);
// Returns a warning, or an empty string.
std::string describe_backward_labels(const TimeResolution& resolution);
// For a time after `kept` in thinned history.
ResolvedPoint round_time_down(WallTime time, Point kept, const std::string& warning);

// The label of `point` is from the sequencer's clock, which may be ahead, but the point is no newer than its arrival.
// `latest_arrival` is from CopyMonitor::get_latest_arrival.
Duration compute_point_age(Point point, Point latest_arrival, WallTime now);

// For the error of a point that is not offered.
std::string format_neighbour(const std::optional<Point>& point);

}  // namespace tidemark::coordinator
