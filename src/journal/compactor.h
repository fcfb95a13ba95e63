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

  // Does one bounded step of each merge, and returns whether it found work.
  Result<bool> continue_compaction();
  // Abandons the merges in progress, which began with outdated information.
  Status cancel_merges();
  // Whether trimming should wait for compaction, since each layer slows down reads.
  bool has_excess_layers() const;

 private:
  struct Merge {
    LayerList inputs;
    bool evacuates_files = false;
    std::shared_ptr<const Layout> initial_layout;
    VersionSelector selector;
    LayerWriter writer;
    uint64_t initial_available_bytes = 0;
    VolumePosition position;
  };

  void start_due_merge();
  // Returns whether the merge has ended.
  Result<bool> merge_next_window(Merge& merge);
  Status install_output(Merge& merge);

  JournalState& state_;
  SegmentPool& segment_pool_;
  std::list<Merge> merges_;  // Of ever newer layers.
};

}  // namespace tidemark::journal
