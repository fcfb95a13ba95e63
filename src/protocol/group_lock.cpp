#include "protocol/group_lock.h"

#include "base/units.h"
#include "protocol/repeated_field.h"

namespace tidemark {
namespace {

constexpr int kMaximumPeriodCount = 64;

}  // namespace

WallTime get_lock_end_time(const pb::GroupLock& lock) {
  return lock.periods().empty() ? WallTime() : to_wall_time(lock.periods().rbegin()->end_time_us());
}

WallTime get_lock_start_time(const pb::GroupLock& lock, WallTime now) {
  for (const pb::GroupLock::Period& period : lock.periods()) {
    if (to_wall_time(period.end_time_us()) > now) return to_wall_time(period.start_time_us());
  }
  return WallTime::max();
}

Status extend_group_lock(pb::GroupLock& lock, WallTime now, WallTime end_time) {
  if (end_time < get_lock_end_time(lock)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the group is locked until {}, and a lock can only be extended; the new one would end at {}",
                      format_time(get_lock_end_time(lock)), format_time(end_time));
  }
  auto& periods = *lock.mutable_periods();
  erase_elements(periods, [now](const auto& period) { return to_wall_time(period.end_time_us()) <= now; });
  // Without a period, the deletion of its objects is attempted and refused.
  if (periods.size() >= kMaximumPeriodCount) periods.RemoveLast();
  pb::GroupLock::Period& period = *periods.Add();
  period.set_start_time_us(to_microseconds(now));
  period.set_end_time_us(to_microseconds(end_time));
  return {};
}

void merge_locks(pb::GroupSettings& settings, const pb::GroupSettings& other) {
  if (get_lock_end_time(other.lock()) > get_lock_end_time(settings.lock())) *settings.mutable_lock() = other.lock();
}

Status check_group_is_unlocked(const pb::GroupSpec& spec, WallTime now, std::string_view action) {
  const WallTime end_time = get_lock_end_time(spec.settings().lock());
  if (end_time <= now) return {};
  return make_error(ErrorCode::kFailedPrecondition, "group={} is locked until {}, which forbids {}", spec.name(),
                    format_time(end_time), action);
}

}  // namespace tidemark
