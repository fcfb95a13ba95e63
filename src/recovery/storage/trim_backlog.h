// Decides how fast a copy may append while its trimming is behind. It does no I/O.
#pragma once

#include <algorithm>
#include <optional>

#include "base/decaying_sum.h"

namespace tidemark {

// The *backlog* is the log at or below the trim point. Up to half of its *allowance*, it slows no append. From there
// the rate limit falls continuously, to 0 at the allowance. Beyond that, it is half of the rate of trimming.
// See journal/trim-backlog.md.
class TrimBacklog {
 public:
  // Trimming has stalled when it has a backlog and completes no step for this long.
  static constexpr Duration kStallTimeout = 20s;
  static constexpr Duration kOverdueDelay = 5s;

  struct Sample {
    uint64_t bytes = 0;
    uint64_t retained_bytes = 0;  // The log above the trim point.
    uint64_t normal_bytes = 0;    // The backlog that the sizing of a journal includes.
    uint64_t spare_bytes = 0;     // The free space that it may take in addition.
    uint64_t missing_bytes = 0;   // The part of normal_bytes whose space other data has taken.
    bool is_failing = false;      // Trimming has an error, or lacks space, or the disk has failed.
  };

  void record_sample(MonotonicTime now, const Sample& sample);
  // For a step of maintenance that has done work. It may have trimmed nothing.
  void record_progress(MonotonicTime now, uint64_t trimmed_bytes);

  // Returns nullopt for no limit. A copy whose trimming fails or has stalled has none, since waiting would not end.
  std::optional<uint64_t> get_append_bytes_per_second(MonotonicTime now) const;
  // Whether the backlog is at least half of that which slows appends.
  bool is_urgent() const { return sample_.bytes > get_allowance_bytes() / 4; }
  // By how much the steps of other copies may precede this copy's next one. It is 0 from Sample::normal_bytes on.
  Duration get_step_slack() const;
  // The part above Sample::normal_bytes. It is overdue when there has been some for kOverdueDelay.
  uint64_t get_excess_bytes() const { return sample_.bytes - std::min(sample_.bytes, sample_.normal_bytes); }
  bool is_overdue(MonotonicTime now) const { return excess_time_ && now - *excess_time_ > kOverdueDelay; }
  bool is_stalled(MonotonicTime now) const { return progress_time_ && now - *progress_time_ > kStallTimeout; }

 private:
  uint64_t get_allowance_bytes() const;
  // Appends add to the retained log, so slowing them does not slow the backlog's growth until the journal has turned
  // over. This subtracts by how much the retained log has shrunk meanwhile, unless the disk lacks the space for it.
  uint64_t get_net_bytes() const;

  Sample sample_;
  uint64_t peak_retained_bytes_ = 0;            // Since the backlog exceeded half of its allowance.
  std::optional<MonotonicTime> progress_time_;  // nullopt without a backlog.
  std::optional<MonotonicTime> excess_time_;
  // Since the backlog exceeded its allowance. It outlasts most pauses for a merge, so appends continue during those.
  DecayingSum excess_trimmed_bytes_{5s};
};

}  // namespace tidemark
