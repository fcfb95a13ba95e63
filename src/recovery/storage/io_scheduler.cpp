#include "recovery/storage/io_scheduler.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/scope_exit.h"

namespace tidemark {
namespace {

// By IoClass. Appends wait for trimming, and a catch-up restores a copy sooner than a rebuild.
constexpr std::array<uint64_t, 4> kWeights = {16, 4, 2, 1};
// The largest window then admits four steps of maintenance, which leaves worker threads for appends and reads.
constexpr uint64_t kStepBytesPerWeight = 4 * kMebibyte;
// The window changes once per latency, at most this often, and by a factor within these bounds.
constexpr Duration kMinimumAdjustmentInterval = 100ms;
constexpr double kMinimumFactor = 0.25;
constexpr double kMaximumFactor = 1.5;
// The writes get about this share of a disk that compaction saturates.
constexpr double kMinimumBusyShare = 1.0 / 3;

}  // namespace

IoScheduler::Flow::Flow(IoScheduler& scheduler, IoClass io_class) : scheduler_(scheduler), io_class_(io_class) {
  ++scheduler_.flow_counts_.at(std::to_underlying(io_class_));
}

IoScheduler::Flow::~Flow() {
  --scheduler_.flow_counts_[std::to_underlying(io_class_)];
  scheduler_.notify_first_waiter();
}

uint64_t IoScheduler::Flow::get_window_bytes() const {
  return scheduler_.window_bytes_ * kWeights.at(std::to_underlying(io_class_)) / scheduler_.sum_weights();
}

uint64_t IoScheduler::get_message_bytes(uint64_t window_bytes) {
  constexpr uint64_t kMessagesPerWindow = 4;  // Reading, sending and writing then overlap.
  return std::clamp(window_bytes / kMessagesPerWindow, 64 * kKibibyte, 4 * kMebibyte);
}

uint64_t IoScheduler::sum_weights() const {
  return std::inner_product(kWeights.begin(), kWeights.end(), flow_counts_.begin(), uint64_t{0});
}

bool IoScheduler::is_busy(MonotonicTime now) const { return busy_seconds_.get_rate(now) > kMinimumBusyShare; }

void IoScheduler::record_latency(MonotonicTime now, Duration latency) {
  busy_seconds_.add_value(now, to_seconds(std::min<Duration>(latency, now - last_write_end_time_)));
  last_write_end_time_ = now;
  highest_latency_ = std::max({highest_latency_, latency, Duration(1)});
  if (now - adjustment_time_ < std::max(latency, kMinimumAdjustmentInterval)) return;
  adjustment_time_ = now;
  is_congested_ = highest_latency_ > kTargetLatency;
  const double factor = std::clamp(to_seconds(kTargetLatency) / to_seconds(std::exchange(highest_latency_, {})),
                                   kMinimumFactor, kMaximumFactor);
  window_bytes_ = std::clamp(static_cast<uint64_t>(static_cast<double>(window_bytes_) * factor), kMinimumWindowBytes,
                             kMaximumWindowBytes);
  notify_first_waiter();
}

void IoScheduler::restart_if_idle() {
  if (sum_weights() == 0) window_bytes_ = kMinimumWindowBytes;
}

std::unique_ptr<IoScheduler::Flow> IoScheduler::try_begin_step(IoClass io_class) {
  const uint64_t total_weight = sum_weights() + kWeights.at(std::to_underlying(io_class));
  return window_bytes_ >= total_weight * kStepBytesPerWeight ? std::make_unique<Flow>(*this, io_class) : nullptr;
}

Task<std::unique_ptr<IoScheduler::Flow>> IoScheduler::begin_step(IoClass io_class, uint64_t minimum_step_count,
                                                                 MonotonicTime deadline) {
  const auto entry = step_queue_.emplace(std::piecewise_construct, std::tuple(deadline), std::tuple());
  const ScopeExit leave_queue([this, entry] {
    step_queue_.erase(entry);
    notify_first_waiter();
  });
  for (;; co_await entry->second.wait()) {
    if (entry != step_queue_.begin()) continue;
    if (flow_counts_.at(std::to_underlying(io_class)) < minimum_step_count)
      co_return std::make_unique<Flow>(*this, io_class);
    if (auto step = try_begin_step(io_class)) co_return step;
  }
}

void IoScheduler::notify_first_waiter() {
  if (!step_queue_.empty()) step_queue_.begin()->second.notify_all();
}

}  // namespace tidemark
