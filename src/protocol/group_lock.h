// The deadline of `group lock`, before which nothing shortens or deletes a group's history. It does no I/O.
#pragma once

#include "base/result.h"
#include "base/time.h"
#include "protocol/group.pb.h"

namespace tidemark {

// Returns the epoch for a group that was never locked.
WallTime get_lock_end_time(const pb::GroupLock& lock);
// Returns the time since which every new object is still locked at `now`, or WallTime::max().
WallTime get_lock_start_time(const pb::GroupLock& lock, WallTime now);

// kFailedPrecondition if `end_time` precedes the deadline.
Status extend_group_lock(pb::GroupLock& lock, WallTime now, WallTime end_time);
// Gives `settings` the lock of `other` if that ends later.
void merge_locks(pb::GroupSettings& settings, const pb::GroupSettings& other);

// kFailedPrecondition before the deadline. `action` completes "which forbids", as in "deleting it".
Status check_group_is_unlocked(const pb::GroupSpec& spec, WallTime now, std::string_view action);

}  // namespace tidemark
