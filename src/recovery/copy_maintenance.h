// A copy's background work: indexing, trimming, scrubbing, repair, and deleting the overlays of closed images.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "recovery/copy_store.h"

namespace tidemark {

// Runs in every role, while the store is ready.
class CopyMaintenance {
 public:
  CopyMaintenance(CopyContext& context, CopyStore& store);

  // Whether the log holds so much that may be trimmed that appends should be delayed.
  bool is_trimming_behind() const { return is_trimming_behind_; }
  uint64_t get_repair_count() const { return repair_count_; }
  // The trim point that was last passed to the journal.
  Gsn get_trim_point() const { return inputs_.trim_point; }
  // Empty unless the last step or repair failed.
  const std::string& get_problem() const { return repair_problem_.empty() ? problem_ : repair_problem_; }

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
  Task<Status> scrub_if_due();
  Task<> remove_closed_overlays();
  Inputs read_inputs() const;
  void update_size_limits(const pb::GroupSpec& spec);

  CopyContext& context_;
  CopyStore& store_;
  Inputs inputs_;
  bool has_pending_work_ = true;
  bool is_trimming_behind_ = false;
  uint64_t repair_count_ = 0;
  std::string problem_;
  std::string repair_problem_;
  MonotonicTime next_repair_time_;
  MonotonicTime next_journal_scrub_time_;
  std::optional<MonotonicTime> scrub_step_time_;
  MonotonicTime next_overlay_scrub_time_;
  TaskScope tasks_;
};

}  // namespace tidemark
