// Estimates the journal size that a group's retention needs. It does no I/O.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

// The estimate extrapolates the retained log, which accounts for compression. A resync fills the log at the speed of
// the link, so while the log holds one, the rate of the hosts' own writes bounds the estimate.
class JournalSizeEstimator {
 public:
  // The group's counters when `newest_gsn` was its highest GSN.
  struct Sample {
    MonotonicTime time;
    Gsn newest_gsn;
    uint64_t written_bytes = 0;
    uint64_t resync_bytes = 0;
  };
  // The log above the trim point.
  struct RetainedLog {
    Gsn trim_gsn;
    uint64_t bytes = 0;
    Duration duration{};  // Gaps included.
    bool starts_in_gap = false;
  };

  void add_sample(const Sample& sample, Duration retention);
  // Returns nullopt until there is enough data.
  std::optional<uint64_t> estimate_size(const RetainedLog& log, Duration retention) const;

 private:
  std::deque<Sample> samples_;  // Oldest first; they span about one retention period at most.
  Sample last_sample_;
  Gsn last_resync_gsn_;  // At or above every resync record since the first sample.
};

}  // namespace tidemark::coordinator
