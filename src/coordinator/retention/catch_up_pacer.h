// Limits how far a group's streams may run ahead of one that is sending a backlog. It does no I/O.
#pragma once

#include <optional>

#include "coordinator/retention/trim_plan.h"

namespace tidemark::coordinator {

// The log above the lowest coverage belongs to points that are not offered yet, and trimming passes them once it
// exceeds journal_size. See "The send horizon" in docs/internals/flow-control.md.
class CatchUpPacer {
 public:
  // `lowest_coverage` is OfferedPoints::find_lowest_coverage, and `newest_label` is find_newest_label.
  void record_coverage(Point lowest_coverage, Point newest_label, MonotonicTime now);
  // Whether the lowest coverage has recently advanced through a backlog. That of a silent or resyncing host does not.
  bool is_catching_up(MonotonicTime now) const { return now < catch_up_expiry_time_; }
  // Returns pb::RecoveryReport::send_horizon, or nullopt if the journal has room or trimming has passed the coverage.
  std::optional<Gsn> find_send_horizon(JournalFootprint footprint, uint64_t journal_size_bytes, Gsn trim_gsn) const;

 private:
  std::optional<Point> lowest_coverage_;
  MonotonicTime catch_up_expiry_time_ = MonotonicTime::min();
};

}  // namespace tidemark::coordinator
