// Maintains the on-disk index: writes runs for sealed segments, merges runs into tiers and rebuilds damaged ones.
#pragma once

#include <memory>

#include "journal/log/reencoder.h"

namespace tidemark::journal {

inline constexpr size_t kMaximumIndexedSegments = 16;  // Per step.

// New and merged runs are only staged, since recovery can repeat that work. Not thread-safe: the caller excludes all
// other maintenance.
class Indexer {
 public:
  explicit Indexer(JournalState& state);
  ~Indexer();

  // Each of these does one bounded step, and returns whether it found work.
  // Segments that begin below `reencoding_start` are not re-encoded.
  Result<bool> index_sealed_segments(Gsn reencoding_start);
  Result<bool> rebuild_damaged_run();
  Result<bool> continue_merge();

  // Abandons the merge in progress, whose inputs are about to change.
  Status cancel_merge();
  // Records the runs that are in `previous` and not in the current layout.
  void record_replaced_runs(const Layout& previous);
  // Removes the files of those runs, unless the stored manifest may list them. It waits for their readers.
  Status remove_replaced_runs();

 private:
  class Merge;

  uint64_t allocate_run_id();
  // Writes the entries of `segments` as one run. Returns nullopt if they have none.
  Result<std::optional<IndexRun>> write_run(const SegmentList& segments, std::set<VolumeId>& volume_ids);
  Status install_merged_run(const IndexRun& merged_run, const std::set<uint64_t>& input_ids);

  JournalState& state_;
  Reencoder reencoder_{state_};
  uint64_t next_run_id_ = 0;
  std::unique_ptr<Merge> merge_;
  std::vector<IndexRun> replaced_runs_;
};

// Returns `segments` as they were before indexing. Damage is recorded.
Result<SegmentList> rescan_segments(std::span<const std::shared_ptr<const Segment>> segments, DamageLog& damage_log);

}  // namespace tidemark::journal
