// Decides whether an event loop should hand work to other threads; see journal/host-threads.md. It does no I/O.
#pragma once

#include "base/time.h"

namespace tidemark {

// The offloaded time counts as load, so the decision does not undo itself. Jobs must also overlap, as those of several
// volumes do. The requests of one volume would only take longer to pass through further threads.
class SaturationDetector {
 public:
  using Clock = std::chrono::steady_clock;

  // Totals since any fixed time.
  struct Sample {
    Clock::time_point time;
    Clock::duration busy_time{};  // Includes the loop's waits for a CPU.
    Clock::duration cpu_time{};   // Includes its polling.
    Clock::duration offloaded_time{};
    uint64_t job_count = 0;              // Of the jobs that can be offloaded.
    uint64_t overlapping_job_count = 0;  // Those that were submitted before an earlier one had finished.
  };

  bool needs_sample(Clock::time_point now) const { return now - previous_.time >= kSampleInterval; }
  void add_sample(const Sample& sample) {
    const std::chrono::duration<double> work_time =
        std::min(sample.busy_time - previous_.busy_time, sample.cpu_time - previous_.cpu_time) +
        (sample.offloaded_time - previous_.offloaded_time);
    const bool has_parallel_work = (sample.overlapping_job_count - previous_.overlapping_job_count) * kJobsPerOverlap >
                                   sample.job_count - previous_.job_count;
    is_saturated_ = has_parallel_work &&
                    work_time / (sample.time - previous_.time) > (is_saturated_ ? kEndUtilization : kBeginUtilization);
    previous_ = sample;
  }
  bool is_saturated() const { return is_saturated_; }

 private:
  static constexpr Duration kSampleInterval = 20ms;
  static constexpr uint64_t kJobsPerOverlap = 8;
  static constexpr double kBeginUtilization = 0.7;
  static constexpr double kEndUtilization = 0.5;

  Sample previous_;
  bool is_saturated_ = false;
};

}  // namespace tidemark
