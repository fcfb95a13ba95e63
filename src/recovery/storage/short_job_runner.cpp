#include "recovery/storage/short_job_runner.h"

#include <algorithm>

namespace tidemark {
namespace {

// Two thread switches.
constexpr Duration kWorkerOverhead = 80us;
// After a slow job, the next ones use the workers until short jobs have made up for it. So a disk with occasional slow
// syncs blocks the runtime's thread for no longer than the others save.
constexpr Duration kMaximumBalance = 1ms;
constexpr Duration kMinimumBalance = -20ms;

}  // namespace

void ShortJobRunner::submit_job(Callback job, Callback on_complete) {
  const auto duration = std::make_shared<Duration>();
  auto measure_job = [&runtime = runtime_, job = std::move(job), duration]() mutable {
    const WallTime start_time = runtime.get_wall_time();  // The only clock that a job may read.
    job();
    *duration = runtime.get_wall_time() - start_time;
  };
  auto complete_job = [balance = balance_, duration, on_complete = std::move(on_complete)](auto...) mutable {
    *balance = std::clamp(*balance + kWorkerOverhead - *duration, kMinimumBalance, kMaximumBalance);
    on_complete();
  };
  if (*balance_ > 0us) return runtime_.submit_inline_job(std::move(measure_job), std::move(complete_job));
  runtime_.submit_foreground_job(std::move(measure_job), std::move(complete_job));
}

}  // namespace tidemark
