// Derives the pins that no command or workflow sets: what a failover or a host may need below the trim point.
#pragma once

#include <vector>

#include "coordinator/group_snapshot.h"
#include "coordinator/points/pins.h"

namespace tidemark::coordinator {

// The bound on the pins of PIN_OWNER_NEWER_POINT, each of which lists hosts.
inline constexpr size_t kMaximumNewerPointPinCount = 64;

// Returns every derived pin that the group needs once its trim cut is `trim_cut`, which is at or above that of
// `group.retention`. `group.points` must be complete.
//
//   LATEST_POINT      The newest offered point.
//   NEWER_POINT       The newest point without the hosts that stopped first, and the newest one of each host. A
//                     failed-over group also keeps those of production; see workflows/newer_points.h.
//   SESSION_END       See final_cut.h.
//   FLOOR             The one that a workflow has set, until the newest point contains it.
//   CONFIRMED_POINT   See provisional_points.h.
//   CONSISTENT_IMAGE  For `volume accept`, while the trim cut is inside a resync.
//   PRODUCTION_IMAGE  For the comparison of a host that one failover includes and a later one excludes.
std::vector<Pin> compute_required_pins(const GroupSnapshot& group, const pb::Cut& trim_cut);

// Replaces the derived pins of `retention` with `pins`, and keeps the order of those that stay.
void replace_required_pins(pb::Retention& retention, std::vector<Pin> pins);

// Returns at most `count` of `points`, without duplicates: the newest, and then those that follow their predecessor by
// the longest time. Hosts that fail together stop milliseconds apart, so the others add little.
std::vector<Point> select_distant_points(std::vector<Point> points, size_t count);

}  // namespace tidemark::coordinator
