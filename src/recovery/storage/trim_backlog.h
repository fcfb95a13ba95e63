// Decides for how much of a copy's untrimmed log the appends of its group wait. It does no I/O.
#pragma once

#include <optional>

#include "base/time.h"
#include "protocol/gsn.h"

namespace tidemark {

// The *backlog* is the log at or below the trim point. It counts towards the log limit, unless it is *deferred*: then
// it takes the appliance's free space instead. See journal/trim-backlog.md.
class TrimBacklog {
 public:
  // A backlog is overdue when a part of it has not been trimmed within this time.
  static constexpr Duration kOverdueDelay = 5s;
  // Trimming has stalled when it has a backlog and completes no step for this long.
  static constexpr Duration kStallTimeout = 20s;

  struct Sample {
    uint64_t bytes = 0;
    Gsn last_gsn;             // Of the backlog.
    Gsn floor_gsn;            // Up to which the log has been trimmed.
    bool has_room = false;    // More log costs the appliance neither a kept point nor a test image.
    bool is_failing = false;  // Trimming has an error, or lacks space, or the disk has failed.
  };

  // Returns the deferred part of `sample.bytes`.
  uint64_t record_sample(MonotonicTime now, const Sample& sample);
  void record_progress(MonotonicTime now);
  uint64_t get_deferred_bytes() const { return deferred_bytes_; }
  bool is_stalled(MonotonicTime now) const { return progress_time_ && now - *progress_time_ > kStallTimeout; }

 private:
  struct Target {
    Gsn gsn;
    MonotonicTime time;  // At which the backlog ended at `gsn`.
  };

  std::optional<Target> target_;
  std::optional<MonotonicTime> progress_time_;  // Both are nullopt without a backlog.
  bool is_overdue_ = false;                     // It stays so until trimming reaches a target in time.
  uint64_t deferred_bytes_ = 0;
};

}  // namespace tidemark
