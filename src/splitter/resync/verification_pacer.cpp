#include "splitter/resync/verification_pacer.h"

namespace tidemark::splitter {
namespace {

// Bounds the wait for another read, and the pause after it, so that a hung volume does not stop the others.
constexpr Duration kMaximumReadDelay = 10s;
// Fewer than 1% of the clients' requests then overlap a background read; see journal/verification.md.
constexpr int kBackgroundPausePerReadTime = 150;
constexpr Duration kMinimumBackgroundPause = 1ms;
constexpr Duration kMaximumBackgroundPause = 5s;

}  // namespace

Task<uint64_t> VerificationPacer::begin_read() {
  const Semaphore::Reservation lock = co_await queue_mutex_.acquire();
  co_await wait_until(runtime_, read_ended_, kMaximumReadDelay, [this] { return !read_start_time_; });
  if (const MonotonicTime now = runtime_.get_monotonic_time(); now < next_read_time_) {
    co_await sleep_for(runtime_, next_read_time_ - now);
  }
  read_start_time_ = runtime_.get_monotonic_time();
  co_return ++read_count_;
}

void VerificationPacer::end_read(uint64_t read_number) {
  if (read_number != read_count_) return;
  const MonotonicTime now = runtime_.get_monotonic_time();
  next_read_time_ = now + std::min(now - *std::exchange(read_start_time_, std::nullopt), kMaximumReadDelay);
  read_ended_.notify_all();
}

Task<> VerificationPacer::pause_after_background_slice(uint64_t bytes, Duration read_time) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration rate_pause(bytes * Duration(1s).count() / background_bytes_per_second_);
  const Duration load_pause =
      std::clamp(kBackgroundPausePerReadTime * read_time, kMinimumBackgroundPause, kMaximumBackgroundPause);
  next_background_time_ = std::max(next_background_time_, now) + std::max(rate_pause, load_pause);
  return sleep_for(runtime_, next_background_time_ - now);
}

}  // namespace tidemark::splitter
