// Decides when the oldest request of an ordered pipeline is sent again on another path. It does no I/O.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "base/units.h"

namespace tidemark {

// One connection that waits for a retransmission timeout delays the replies on all the others. A duplicate ends that
// delay, but is useless when the destination is slow, so few requests may have one.
class HedgingPolicy {
 public:
  // No request is hedged within this time after a reply.
  static constexpr Duration kMinimumStall = 80ms;
  static constexpr uint32_t kRepliesPerHedge = 32;

  void record_reply(uint64_t request_bytes, Duration transit_time, MonotonicTime now) {
    last_reply_time_ = now;
    if (!is_eligible(request_bytes)) return;
    mean_transit_time_ += (transit_time - mean_transit_time_) / kSmoothingDivisor;
    unspent_reply_count_ = std::min(unspent_reply_count_ + 1, kMaximumBurstCount * kRepliesPerHedge);
  }

  MonotonicTime get_hedge_time(MonotonicTime send_time) const {
    return std::max(last_reply_time_, send_time + mean_transit_time_) + kMinimumStall;
  }
  bool may_hedge(uint64_t request_bytes) const { return is_eligible(request_bytes) && has_budget(); }
  bool has_budget() const { return unspent_reply_count_ >= kRepliesPerHedge; }
  // Requires `may_hedge`.
  void record_hedge() { unspent_reply_count_ -= kRepliesPerHedge; }

 private:
  static constexpr int kSmoothingDivisor = 16;
  static constexpr uint32_t kMaximumBurstCount = 3;

  // Requests of similar sizes, so that the budget in requests also bounds the duplicated bytes.
  static bool is_eligible(uint64_t request_bytes) {
    return request_bytes > 64 * kKibibyte && request_bytes <= 3 * kMebibyte;
  }

  MonotonicTime last_reply_time_ = MonotonicTime::min();
  Duration mean_transit_time_{};
  uint32_t unspent_reply_count_ = 0;
};

}  // namespace tidemark
