// The locks of one writer's objects. It does no I/O.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace tidemark::archive {

class LockState {
 public:
  // The needed objects are locked until `locked_until`, and new ones until `end_time` at least.
  LockState(WallTime locked_until, WallTime end_time)
      : locked_until_(locked_until), end_time_(std::max(locked_until, end_time)) {}

  WallTime get_locked_until() const { return locked_until_; }

  // Returns the lock of an object that is created at `now`. One without a lock voids the earlier extensions, so that
  // they are repeated if the clock was ahead.
  std::optional<WallTime> choose_object_lock(WallTime now) {
    if (end_time_ > now + kRequestMargin) return end_time_;
    locked_until_ = pending_end_time_ = {};
    return std::nullopt;
  }

  // Returns whether the caller must lock the existing objects until `end_time`, and then call finish_extension.
  bool begin_extension(WallTime end_time, WallTime now) {
    end_time_ = std::max(end_time_, end_time);
    pending_end_time_ = end_time;
    return end_time > std::max(locked_until_, now + kRequestMargin);
  }
  void finish_extension() { locked_until_ = pending_end_time_; }

 private:
  // A store rejects a lock that has ended when the request arrives.
  static constexpr Duration kRequestMargin = 1s;

  WallTime locked_until_;
  WallTime end_time_;
  WallTime pending_end_time_;
};

}  // namespace tidemark::archive
