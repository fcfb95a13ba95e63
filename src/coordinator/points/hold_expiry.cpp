#include "coordinator/points/hold_expiry.h"

#include <algorithm>
#include <chrono>

namespace tidemark::coordinator {
namespace {

constexpr Duration kWarningPeriod = 4h;

}  // namespace

std::string describe_expiring_holds(const GroupSnapshot& group, const std::vector<Bookmark>& bookmarks,
                                    Duration elapsed_time) {
  const bool has_longer_retention = Duration(group.spec.settings().retention_us()) > kAutomaticHoldDuration;
  std::set<std::string> names;
  Duration shortest_hold = kWarningPeriod;
  for (const Bookmark& bookmark : bookmarks) {
    const Duration remaining_hold = Duration(bookmark->hold_end_us()) - elapsed_time;
    // A comparison that has found an old disk is reported as a refused volume.
    if (bookmark->cause() == pb::HOLD_CAUSE_OPERATOR || bookmark->cause() == pb::HOLD_CAUSE_COMPARISON ||
        bookmark->is_held_indefinitely() || remaining_hold <= Duration::zero() || remaining_hold > kWarningPeriod)
      continue;
    const Pin* pin = find_pin(group.retention, get_bookmark_pin_id(bookmark->name()));
    if (pin == nullptr || (has_longer_retention && get_pin_point(*pin).gsn >= from_proto(group.retention.trim_point())))
      continue;
    names.insert(bookmark->name());
    shortest_hold = std::min(shortest_hold, remaining_hold);
  }
  if (names.empty()) return "";
  return fmt::format(
      "the holds of bookmarks={} end soon, the first within {}, and the replaced data that they keep is then deleted; "
      "extend them with "
      "`bookmark hold`, or release them with `bookmark delete`",
      format_names(names), format_duration(std::chrono::ceil<std::chrono::hours>(shortest_hold)));
}

}  // namespace tidemark::coordinator
