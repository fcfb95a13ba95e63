// Reads the last points before a label from the archive, which has the ranges that the journal has trimmed.
#pragma once

#include "archive/archive.h"
#include "archive/archive.pb.h"
#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

struct LastPoints {
  Point group_point;               // The last one that restores with all hosts, or zero.
  std::vector<Point> host_points;  // Of each host whose archived coverage ends before the label.
};

// Returns the last points of `definition` up to `label`, without those that `journal` has withdrawn.
Task<Result<LastPoints>> read_last_points(archive::Archive opened, pb::ArchivedGroup definition, Point label,
                                          const OfferedPoints& journal);

}  // namespace tidemark::coordinator
