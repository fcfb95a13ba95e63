// A stream's end of the flow control: it uses the primary's credit, and measures its demand. It does no I/O.
#pragma once

#include "protocol/credit_pool.h"

namespace tidemark::splitter {

// See docs/internals/flow-control.md.
class CreditWindow {
 public:
  struct SentBatch {
    uint64_t size_bytes = 0;
    uint64_t in_flight_bytes = 0;  // Of this batch and the uncommitted ones before it, within the credit.
    MonotonicTime send_time;
  };

  // A batch of any size may be sent while this holds.
  bool has_credit() const { return in_flight_bytes_ < credit_bytes_; }
  uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }
  uint64_t get_credit_bytes() const { return credit_bytes_; }
  void set_credit_bytes(uint64_t credit_bytes) { credit_bytes_ = std::max(credit_bytes, kMinimumCreditBytes); }
  // Of the last committed batch.
  Duration get_commit_latency() const { return commit_latency_; }
  pb::CreditDemand get_demand(Duration round_trip) const;

  SentBatch record_send(uint64_t size_bytes, MonotonicTime now);
  // Batches commit in the order in which they were sent.
  void record_commit(const SentBatch& batch, MonotonicTime now);
  // The path may be slower when it works again.
  void record_path_failure();

 private:
  uint64_t credit_bytes_ = kInitialCreditBytes;
  uint64_t in_flight_bytes_ = 0;
  Duration commit_latency_{};
  // The highest commit rates of the current and the previous period.
  double current_bytes_per_second_ = 0;
  double previous_bytes_per_second_ = 0;
  MonotonicTime period_end_time_ = MonotonicTime::min();
};

}  // namespace tidemark::splitter
