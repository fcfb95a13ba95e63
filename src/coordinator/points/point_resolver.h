// Turns what an operator names, a WHEN or "now", into an offered point.
#pragma once

#include <string>

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

inline const std::string kLatestPointName = "latest";
// The time that an operation waits for a stream's primary copy.
inline constexpr Duration kCopyTimeout = 15s;

struct ResolvedPoint {
  Point point;
  std::string warning;                 // Not empty if the time labels run backwards, and with `earlier_by`.
  std::optional<Duration> earlier_by;  // Set if a time lies between two kept points, and was rounded down.
};

// `when` is "latest", a point, a bookmark name, an RFC 3339 time or "DURATION ago". The point may be trimmed as soon as
// the caller suspends, so a transaction that pins it calls check_point_is_offered.
Task<Result<ResolvedPoint>> resolve_point(GroupContext& group, std::string when, HostSet excluded_hosts);

// Returns the hosts of the image at `gsn` that do not cover it.
HostSet list_uncovering_hosts(GroupContext& group, Gsn gsn);

// The error is kPointNotOffered. It names the nearest offered point on each side, and the hosts without which `gsn` is
// offered.
Status check_point_is_offered(GroupContext& group, Gsn gsn, const HostSet& excluded_hosts);

// Returns an offered point that holds every write acknowledged before the call, or kTimeout.
Task<Result<Point>> capture_point(GroupContext& group, HostSet excluded_hosts, Duration timeout);

// Returns the labels that each of `stream_ids` has around the key of `request`.
Task<Result<std::vector<Point>>> find_labels(GroupContext& group, pb::FindLabel request,
                                             std::vector<StreamId> stream_ids);

// Returns the `point` and `time` fields of a result.
Json describe_point(Point point);
Json describe_point(const ResolvedPoint& resolved);
// Adds the warning and `earlier_by_seconds`, if `resolved` has them.
void add_resolution_fields(Json& result, const ResolvedPoint& resolved);

}  // namespace tidemark::coordinator
