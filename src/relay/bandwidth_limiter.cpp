#include "relay/bandwidth_limiter.h"

namespace tidemark {
namespace {

constexpr Duration kLimitPollInterval = 200ms;

}  // namespace

Task<> BandwidthLimiter::wait_for_admission(uint64_t batch_bytes) {
  const MonotonicTime arrival_time = runtime_.get_monotonic_time();
  const Semaphore::Reservation lock = co_await mutex_.acquire();
  MonotonicTime now = runtime_.get_monotonic_time();
  for (; now < get_idle_time(); now = runtime_.get_monotonic_time()) {
    co_await sleep_for(runtime_, std::min(get_idle_time() - now, kLimitPollInterval));
  }
  // The scheduled time, not `now`, so that late timers do not lower the rate.
  last_admission_time_ = std::max({arrival_time, get_idle_time(), now - kLimitPollInterval});
  // A later limit does not apply to a batch that had none.
  last_batch_bytes_ = get_bytes_per_second_() == 0 ? 0 : batch_bytes;
}

MonotonicTime BandwidthLimiter::get_idle_time() const {
  const uint64_t bytes_per_second = get_bytes_per_second_();
  if (bytes_per_second == 0) return last_admission_time_;
  return last_admission_time_ + Duration(last_batch_bytes_ * Duration(1s).count() / bytes_per_second);
}

}  // namespace tidemark
