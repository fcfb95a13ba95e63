// Finds the age of the oldest write that no offered point contains. It does no I/O.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "protocol/gsn.h"

namespace tidemark::splitter {

// The time of the writes that a previous process acknowledged.
inline constexpr MonotonicTime kUnknownWriteTime = MonotonicTime::min();

// Its memory is bounded; merging samples can only make a write look older.
class LagTracker {
 public:
  // A write from `time` is contained in the points from `gsn` on. GSNs do not decrease.
  void add_write(Gsn gsn, MonotonicTime time);
  void note_offered_point(Gsn gsn);
  Gsn get_offered_point() const { return offered_point_; }
  // The source coordinator has committed watermarks up to `gsn` while this host was stopped.
  void note_covered_gsn(Gsn gsn) { covered_gsn_ = gsn; }
  // A GSN that each of the host's required streams has had.
  Gsn get_committed_gsn() const { return std::max(offered_point_, covered_gsn_); }
  // Of the writes that neither the offered point nor the point at `gsn` contains.
  std::optional<MonotonicTime> get_oldest_write_time(Gsn gsn = {}) const;

 private:
  struct Sample {
    Gsn gsn;
    MonotonicTime time;
  };

  std::deque<Sample> samples_;  // Ascending in both fields.
  Gsn offered_point_;
  Gsn covered_gsn_;
};

}  // namespace tidemark::splitter
