// Limits how far a group's streams may run ahead of one that is sending a backlog. It does no I/O.
#pragma once

#include <optional>

#include "coordinator/retention/trim_plan.h"

namespace tidemark::coordinator {

// The log above the lowest coverage belongs to points that are not offered yet, and trimming passes them once it
// exceeds journal_size. See "The send horizon" in docs/internals/flow-control.md.
class CatchUpPacer {
 public:
  struct Sample {
    Point lowest_coverage;  // See OfferedPoints::find_lowest_coverage.
    Point newest_label;     // See OfferedPoints::find_newest_label.
    Point trim_point;
    uint64_t committed_bytes_total = 0;  // Of all streams.
    bool has_unavailable_copy = false;   // Its stream may commit nothing until that copy has been replaced.
  };

  void record_sample(const Sample& sample, MonotonicTime now);
  // Whether the lowest coverage has recently advanced through a backlog. That of a silent or resyncing host does not.
  // A new coordinator assumes that it has.
  bool is_catching_up(MonotonicTime now) const { return now < catch_up_expiry_time_; }
  // Returns pb::RecoveryReport::send_horizon, or nullopt if no stream has to wait.
  std::optional<Gsn> find_send_horizon(JournalFootprint footprint, uint64_t journal_size_bytes) const;

 private:
  // An interval in which the lowest coverage advances far below the trim point.
  struct Trial {
    MonotonicTime start_time;
    Sample start;
  };
  struct Rates {
    double bytes_per_second = 0;  // Of all streams.
    double coverage_speed = 0;    // Seconds of the lowest coverage per second.
  };

  bool is_below_trim_point() const { return sample_ && sample_->lowest_coverage.gsn < sample_->trim_point.gsn; }
  bool is_near_trim_point() const;
  void update_priority(MonotonicTime now);

  std::optional<Sample> sample_;
  MonotonicTime progress_time_;
  MonotonicTime catch_up_expiry_time_ = MonotonicTime::min();
  std::optional<Trial> trial_;
  // While set, the streams above the trim point wait for those below it. It is from before they did.
  std::optional<Rates> unpaced_rates_;
  MonotonicTime priority_retry_time_ = MonotonicTime::min();
};

}  // namespace tidemark::coordinator
