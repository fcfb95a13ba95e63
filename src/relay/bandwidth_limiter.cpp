#include "relay/bandwidth_limiter.h"

namespace tidemark {
namespace {

constexpr Duration kLimitPollInterval = 200ms;
// Unused bandwidth accumulates for this long, so that late timers and the round trip of a commit do not lower the rate.
constexpr Duration kBurstDuration = 100ms;
constexpr double kMinimumBackgroundShare = 0.1;

}  // namespace

BandwidthLimiter::BandwidthLimiter(Runtime& runtime, std::function<uint64_t()> get_bytes_per_second)
    : runtime_(runtime),
      get_bytes_per_second_(std::move(get_bytes_per_second)),
      update_time_(runtime.get_monotonic_time()) {}

Task<> BandwidthLimiter::wait_for_admission(uint64_t bytes, TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kForeground ? wait_for_foreground_admission(static_cast<int64_t>(bytes))
                                                    : wait_for_background_admission(static_cast<int64_t>(bytes));
}

void BandwidthLimiter::add_usage(int64_t bytes, TrafficClass traffic_class) {
  update_debts();
  // A later limit does not apply to a transfer that had none.
  if (bytes_per_second_ == 0) return;
  total_debt_bytes_ += static_cast<double>(bytes);
  if (traffic_class == TrafficClass::kForeground) foreground_debt_bytes_ += static_cast<double>(bytes);
  if (bytes < 0) debt_reduced_.notify_all();
}

Task<> BandwidthLimiter::wait_for_foreground_admission(int64_t bytes) {
  const Semaphore::Reservation lock = co_await foreground_mutex_.acquire();
  for (update_debts(); foreground_debt_bytes_ > 0; update_debts()) co_await wait_for_repayment(foreground_debt_bytes_);
  add_usage(bytes, TrafficClass::kForeground);
}

Task<> BandwidthLimiter::wait_for_background_admission(int64_t bytes) {
  const Semaphore::Reservation lock = co_await background_mutex_.acquire();
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  for (update_debts(); total_debt_bytes_ > 0; update_debts()) {
    const double passed_bytes = bytes_per_second_ * to_seconds(update_time_ - start_time);
    const double bytes_until_promotion = static_cast<double>(bytes) / kMinimumBackgroundShare - passed_bytes;
    if (bytes_until_promotion <= 0) {
      // It precedes the foreground's queue, and delays that instead.
      add_usage(bytes, TrafficClass::kForeground);
      co_return;
    }
    co_await wait_for_repayment(std::min(total_debt_bytes_, bytes_until_promotion));
  }
  add_usage(bytes, TrafficClass::kBackground);
}

void BandwidthLimiter::update_debts() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  bytes_per_second_ = static_cast<double>(get_bytes_per_second_());
  const double repaid_bytes = bytes_per_second_ * to_seconds(now - std::exchange(update_time_, now));
  for (double* debt_bytes : {&total_debt_bytes_, &foreground_debt_bytes_}) {
    *debt_bytes = bytes_per_second_ == 0
                      ? 0
                      : std::max(*debt_bytes - repaid_bytes, -bytes_per_second_ * to_seconds(kBurstDuration));
  }
}

Task<> BandwidthLimiter::wait_for_repayment(double debt_bytes) {
  const auto delay = std::chrono::ceil<Duration>(std::chrono::duration<double>(debt_bytes / bytes_per_second_));
  return wait_for_signal(runtime_, debt_reduced_, std::min(delay, kLimitPollInterval));
}

}  // namespace tidemark
