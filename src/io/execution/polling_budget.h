// Limits the CPU time that a thread spends polling for one kind of event; see journal/polling.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/time.h"

namespace tidemark {

// Polling spends credit, and each event that it finds earns `credit_per_event`, for the wakeup that it saved. Polling
// therefore uses at most that much per event, plus one part in kIdleShareDivisor of the time, with which it finds out
// whether events have become frequent.
class PollingBudget {
 public:
  using Clock = std::chrono::steady_clock;

  PollingBudget(Duration period, Duration credit_per_event) : period_(period), credit_per_event_(credit_per_event) {}

  // Returns how long the loop may poll from `now` on.
  Duration get_allowed_period(Clock::time_point now) const { return now >= next_polling_time_ ? period_ : 0us; }

  void record_polling(Clock::time_point start_time, Clock::time_point end_time, bool has_found_event) {
    // Beyond the period, another thread had the CPU.
    credit_ += (has_found_event ? credit_per_event_ : 0us) - std::min<Clock::duration>(end_time - start_time, period_);
    if (credit_ < 0us) {
      next_polling_time_ = end_time + (kInitialPeriodCount * period_ - credit_) * kIdleShareDivisor;
      credit_ = kInitialPeriodCount * period_;
    }
    credit_ = std::min<Clock::duration>(credit_, kMaximumCredit);
  }

  // Polls for at most the period from `expectation_time` on. Returns whether `has_event` has returned true.
  template <typename Predicate>
  bool poll_until(Clock::time_point expectation_time, Predicate has_event) {
    const Clock::time_point start_time = Clock::now();
    const Clock::time_point end_time = expectation_time + get_allowed_period(start_time);
    Clock::time_point now = start_time;
    while (now < end_time && !has_event()) {
      // The thread that will send the event may be waiting for this CPU. Its time is charged too, so that a thread on a
      // contended CPU sleeps, and preempts the other one when it wakes.
      std::this_thread::yield();
      now = Clock::now();
    }
    if (now != start_time) record_polling(start_time, now, now < end_time);
    return now < end_time;
  }

 private:
  static constexpr int kIdleShareDivisor = 20;
  static constexpr int kInitialPeriodCount = 4;  // The first events are late, because their senders sleep too.
  static constexpr Duration kMaximumCredit = 10ms;

  Duration period_;
  Duration credit_per_event_;
  Clock::duration credit_ = kInitialPeriodCount * period_;
  Clock::time_point next_polling_time_;
};

// For a thread that takes work from an event loop. Its credit is the CPU time of a sleep and its wakeup.
inline PollingBudget create_handoff_polling_budget() { return {100us, 50us}; }

}  // namespace tidemark
