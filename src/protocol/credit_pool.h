// Divides one recovery appliance's memory for uncommitted batches among its streams. See
// docs/internals/flow-control.md.
#pragma once

#include <map>

#include "base/time.h"
#include "base/units.h"
#include "protocol/gsn.h"
#include "protocol/stream.pb.h"

namespace tidemark {

// A stream's credit before its first commit.
inline constexpr uint64_t kInitialCreditBytes = 2 * kMebibyte;
inline constexpr uint64_t kMinimumCreditBytes = 128 * kKibibyte;
inline constexpr uint64_t kMaximumCreditBytes = 256 * kMebibyte;

// A credit is the stream's demand plus headroom. Demands alone would preserve any division of a saturated path. The
// headroom grows more slowly than the demand, so it moves groups, and the streams of each, to equal rates.
class CreditPool {
 public:
  explicit CreditPool(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Replaces the stream's demand, and returns its credit in bytes. A demand that is not repeated expires.
  uint64_t grant_credit(uint64_t group_id, StreamId stream_id, const pb::CreditDemand& demand, MonotonicTime now);

 private:
  struct Stream {
    uint64_t group_id = 0;
    uint64_t demand_bytes = 0;
    uint64_t headroom_bytes = 0;
    MonotonicTime update_time;
  };
  struct Group {
    uint64_t demand_bytes = 0;
    uint64_t demand_root_sum = 0;
  };

  void set_demand(Stream& stream, uint64_t demand_bytes);
  void set_headroom(Stream& stream, uint64_t headroom_bytes);
  void remove_expired_streams(MonotonicTime now);

  uint64_t capacity_bytes_;
  uint64_t total_demand_bytes_ = 0;
  uint64_t total_headroom_bytes_ = 0;
  std::map<StreamId, Stream> streams_;
  std::map<uint64_t, Group> groups_;
  MonotonicTime next_expiry_time_ = MonotonicTime::min();
};

}  // namespace tidemark
