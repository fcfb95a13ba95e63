#include "base/cpu_yield.h"

#include <sched.h>

#include "base/time.h"

namespace tidemark {
namespace {

constexpr Duration kYieldInterval = 50us;
constexpr int kRunTimePerYieldedTime = 9;
// Short waiters do not delay the next yield.
constexpr Duration kYieldedTimeAllowance = 500us;

}  // namespace

void yield_cpu_if_due() {
  using Clock = std::chrono::steady_clock;
  static thread_local const bool is_background = sched_getscheduler(0) == SCHED_BATCH;
  static thread_local Clock::time_point next_yield_time;
  static thread_local Clock::time_point repayment_time;
  if (!is_background) return;
  const Clock::time_point start_time = Clock::now();
  if (start_time < next_yield_time) return;
  sched_yield();
  const Clock::time_point end_time = Clock::now();
  repayment_time = std::max(repayment_time, end_time) + (end_time - start_time) * kRunTimePerYieldedTime;
  next_yield_time =
      std::max(end_time + kYieldInterval, repayment_time - kYieldedTimeAllowance * kRunTimePerYieldedTime);
}

}  // namespace tidemark
