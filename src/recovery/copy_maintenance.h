// A copy's background work: indexing, trimming, scrubbing, repair, and deleting the overlays of closed images.
#pragma once

#include <set>
#include <string>

#include "recovery/copy_scrubber.h"

namespace tidemark {

// Runs in every role, while the store is ready.
class CopyMaintenance {
 public:
  struct LogSize {
    uint64_t total_bytes = 0;
    uint64_t backlog_bytes = 0;  // At or below the trim point. 0 while trimming is failing.
  };

  CopyMaintenance(CopyContext& context, CopyStore& store);

  LogSize measure_log() const;
  // The backlog as it was at most a few milliseconds ago.
  uint64_t get_recent_backlog_bytes();
  uint64_t get_repair_count() const { return repair_count_; }
  // The trim point that was last passed to the journal.
  Gsn get_trim_point() const { return inputs_.trim_point; }
  // Empty unless the last step or repair failed.
  const std::string& get_problem() const { return repair_problem_.empty() ? problem_ : repair_problem_; }
  // Empty unless some blocks are lost.
  const std::string& get_loss_problem() const { return loss_problem_; }

 private:
  // What determines the journal's pending work.
  struct Inputs {
    bool operator==(const Inputs&) const = default;

    StreamPosition position;
    Gsn trim_point;
    std::set<Gsn> pins;
  };

  Task<> run();
  // These two return whether more work is pending.
  Task<Result<bool>> run_step();
  Task<Result<bool>> maintain_journal();
  // Returns whether it repaired something.
  Task<bool> repair_if_due();
  Task<Status> repair_damage(std::string request);
  Task<> remove_closed_overlays();
  Gsn read_trim_point() const;
  Inputs read_inputs() const;
  void recheck_if_due(const pb::GroupSpec& spec);
  bool has_no_repair_source() const;
  void update_loss_state();
  void update_segment_size(const pb::GroupSpec& spec);

  CopyContext& context_;
  CopyStore& store_;
  Inputs inputs_;
  bool has_pending_work_ = true;
  uint64_t recent_backlog_bytes_ = 0;
  MonotonicTime next_measurement_time_;
  uint64_t repair_count_ = 0;
  std::string problem_;
  std::string repair_problem_;
  std::string loss_problem_;
  MonotonicTime next_repair_time_;
  MonotonicTime next_recheck_time_;
  CopyScrubber scrubber_{context_, store_};
  TaskScope tasks_;
};

}  // namespace tidemark
