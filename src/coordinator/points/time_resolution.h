// Maps a wall-clock time to a point, given the time labels around it. It does no I/O.
#pragma once

#include <optional>
#include <vector>

#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

struct TimeResolution {
  std::optional<Point> point;  // Absent if the time is in a gap, trimmed or after the latest point.
  // A GSN that separates the offered points before the time from those after it.
  Gsn position;
  bool has_backward_labels = false;
};

// Appends those ends of `range` whose time is their own label.
void append_labels(const OfferedRange& range, std::vector<Point>& labels);

// Finds the last labelled point before the first label that exceeds `time`. `labels` holds, for each stream, the first
// label that exceeds `time` and the one before it; further labels do no harm. `ranges` are all offered ranges.
TimeResolution resolve_time(WallTime time, std::vector<Point> labels, const std::vector<OfferedRange>& ranges);

}  // namespace tidemark::coordinator
