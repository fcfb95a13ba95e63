// Finds the last point before each bulk overwrite, from the rate at which the copies commit bytes. It does no I/O.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "coordinator/retention/kept_points.h"

namespace tidemark::coordinator {

// An overwrite begins when the rate exceeds twice that of the preceding seconds, and lasts while it stays well above
// that baseline. Its size is what it has committed beyond the baseline. It is a later phase of the previous one if the
// pause between them is under a minute, and under half of the pause before the first phase.
class OverwriteDetector {
 public:
  // `latest` is the newest offered point, and `total_bytes` the sum of the streams' written and resynchronized bytes.
  // An overwrite of less than `minimum_bytes` is not a bulk one.
  void add_sample(Duration elapsed_time, const KeptPoint& latest, uint64_t total_bytes, uint64_t minimum_bytes);
  // Adds the samples of an interval without writes that ends at `elapsed_time`.
  void extend_idle_time(Duration elapsed_time, const KeptPoint& latest, uint64_t total_bytes);
  // Returns the points at or above the last `forget_points_below`, with their overwrite_bytes so far.
  std::vector<KeptPoint> list_points() const;
  void forget_points_below(Gsn gsn);
  // The journal has no room for the writes since `target`, including those that still wait. So an overwrite that has
  // lasted since then is a bulk one.
  void confirm_overwrites_below(Gsn target);

 private:
  struct Sample {
    Duration elapsed_time{};
    KeptPoint latest;
    uint64_t total_bytes = 0;
  };
  struct Overwrite {
    KeptPoint preceding_point;
    Sample start;
    double baseline_bytes_per_second = 0;
    bool has_ended = false;
    bool is_point_trimmed = false;
  };

  static double measure_rate(const Sample& first, const Sample& last);
  void detect_start(const Sample& current);
  void update_overwrites(const Sample& current);
  void assign_phase(Overwrite& overwrite);

  std::deque<Sample> samples_;
  std::vector<Overwrite> overwrites_;
  uint64_t minimum_bytes_ = 0;
  Duration last_bulk_time_{};  // The latest start or end of a bulk overwrite, or the time of the first sample.
  Duration maximum_phase_pause_{};
  bool was_rate_high_ = false;  // In the interval that ends at the last sample.
  bool is_rate_high_ = false;   // Since the last sample.
};

}  // namespace tidemark::coordinator
