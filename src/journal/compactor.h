// Merges layers, which drops the versions that no readable image has and frees the files that held them.
#pragma once

#include <list>

#include "journal/journal_state.h"
#include "journal/segment_pool.h"
#include "journal/version_selector.h"

namespace tidemark::journal {

// A merge proceeds in key order, one window per step, and takes effect with one change of the manifest. While a long
// one runs, the layers that trimming adds are merged among themselves.
//
// Not thread-safe: the caller excludes all other maintenance.
class Compactor {
 public:
  Compactor(JournalState& state, SegmentPool& segment_pool) : state_(state), segment_pool_(segment_pool) {}

  // Begins a merge if one is due.
  Status plan_merges();
  // Does one bounded step of each merge.
  Status continue_merges();
  // Thread-safe.
  bool has_merges() const { return has_merges_; }
  // Abandons the merges in progress, which began with outdated information.
  Status cancel_merges();
  // Whether trimming is too far ahead: it has added many layers, or more bytes than the progress of merges permits. The
  // log then grows to its limit, which delays appends.
  bool must_trimming_wait() const;
  void record_growth(uint64_t layer_bytes) { growth_credit_bytes_ -= static_cast<double>(layer_bytes); }

 private:
  struct Merge {
    LayerList inputs;
    bool evacuates_files = false;
    std::shared_ptr<const Layout> initial_layout;
    VersionSelector selector;
    LayerWriter writer;
    uint64_t initial_available_bytes = 0;
    std::optional<double> credit_per_work_byte;  // Set if the merge paces trimming.
    VolumePosition position;
  };

  bool has_pacing_merge() const { return !merges_.empty() && merges_.front().credit_per_work_byte; }
  void start_due_merge();
  // Returns whether the merge has ended.
  Result<bool> merge_next_window(Merge& merge);
  Status install_output(Merge& merge);

  JournalState& state_;
  SegmentPool& segment_pool_;
  std::list<Merge> merges_;  // Of ever newer layers.
  std::atomic<bool> has_merges_ = false;
  double growth_credit_bytes_ = 0;
};

}  // namespace tidemark::journal
