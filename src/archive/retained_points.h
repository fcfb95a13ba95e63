// The images of a group that have not expired.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/archive_state.pb.h"
#include "protocol/gsn.h"

namespace tidemark::archive {

struct RetainedPoints {
  bool operator==(const RetainedPoints&) const = default;

  Gsn floor_gsn;
  std::set<Gsn> snapshot_gsns;
  std::set<Gsn> pinned_gsns;
  std::map<Gsn, Gsn> cut_points;  // By each GSN of a kept cut, also above the floor.
};

// Returns nullopt while the group has no definition.
inline std::optional<RetainedPoints> find_retained_points(const pb::ExchangeArchiveState& request) {
  if (!request.has_floor_gsn()) return std::nullopt;
  RetainedPoints points{from_proto(request.floor_gsn())};
  for (const pb::Gsn& gsn : request.snapshot_gsns()) points.snapshot_gsns.insert(from_proto(gsn));
  for (const pb::Cut& cut : request.kept_cuts()) {
    const Gsn point = from_proto(cut.point());
    points.cut_points[point] = point;
    for (const auto& [stream_id, gsn] : cut.overrides()) points.cut_points.emplace(from_proto(gsn), point);
  }
  for (const auto& [gsn, point] : points.cut_points) {
    if (gsn < points.floor_gsn) points.pinned_gsns.insert(gsn);
  }
  return points;
}

}  // namespace tidemark::archive
