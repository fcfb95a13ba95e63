#include "splitter/shipping/credit_window.h"

#include <algorithm>
#include <utility>

namespace tidemark::splitter {
namespace {

constexpr Duration kCreditWindowRatePeriod = 1s;
// Streams share a path equally only if their target latencies are equal, so usual round trips do not affect it.
constexpr Duration kTargetLatency = 500ms;
constexpr Duration kLongLinkQueueDelay = 200ms;
// A small batch that commits faster than this says little about the bandwidth.
constexpr Duration kMinimumSampleDuration = 10ms;

}  // namespace

pb::CreditDemand CreditWindow::get_demand(Duration round_trip) const {
  const Duration target_latency = std::max(kTargetLatency, kLongLinkQueueDelay + 2 * round_trip);
  const double bytes_per_second = std::max(current_bytes_per_second_, previous_bytes_per_second_);
  pb::CreditDemand demand;
  demand.set_bytes(static_cast<uint64_t>(bytes_per_second * to_seconds(target_latency)));
  demand.set_is_congested(commit_latency_ > target_latency);
  return demand;
}

CreditWindow::SentBatch CreditWindow::record_send(uint64_t size_bytes, MonotonicTime now) {
  in_flight_bytes_ += size_bytes;
  // Counting the part of a batch that exceeds the credit would favor groups with many streams.
  return {size_bytes, std::min(in_flight_bytes_, credit_bytes_), now};
}

void CreditWindow::record_commit(const SentBatch& batch, MonotonicTime now) {
  in_flight_bytes_ -= batch.size_bytes;
  commit_latency_ = now - batch.send_time;
  if (now >= period_end_time_) {
    previous_bytes_per_second_ = std::exchange(current_bytes_per_second_, 0);
    period_end_time_ = now + kCreditWindowRatePeriod;
  }
  // These bytes were committed during the batch's latency.
  const double bytes_per_second =
      static_cast<double>(batch.in_flight_bytes) / to_seconds(std::max(commit_latency_, kMinimumSampleDuration));
  current_bytes_per_second_ = std::max(current_bytes_per_second_, bytes_per_second);
}

void CreditWindow::record_path_failure() {
  credit_bytes_ = std::min(credit_bytes_, kInitialCreditBytes);
  current_bytes_per_second_ = previous_bytes_per_second_ = 0;
}

}  // namespace tidemark::splitter
