// The holds of pb::HoldWrites in one group. A write waits for them before it needs a GSN, so they cause no gap.
#pragma once

#include <map>
#include <memory>

#include "io/execution/runtime.h"

namespace tidemark::splitter {

class WriteHolds {
 public:
  bool is_empty() const { return expiry_timers_.empty(); }

  // `released` must outlive this object, and is notified when the hold expires.
  void add_hold(Runtime& runtime, Signal& released, uint64_t hold_id, Duration duration) {
    expiry_timers_[hold_id] = runtime.start_timer(duration, [this, &released, hold_id] {
      released.notify_all();
      remove_hold(hold_id);
    });
  }

  // Returns false if the hold has expired, or an earlier process had it.
  bool remove_hold(uint64_t hold_id) { return expiry_timers_.erase(hold_id) != 0; }

 private:
  std::map<uint64_t, std::unique_ptr<Timer>> expiry_timers_;
};

}  // namespace tidemark::splitter
