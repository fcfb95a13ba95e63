// Maintains the on-disk index: writes runs for sealed segments, merges runs into tiers and rebuilds damaged ones.
#pragma once

#include <memory>

#include "journal/log/reencoder.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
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
  // Removes the files of the runs that are in `previous` and not in the current layout. It waits for their readers.
  Status remove_replaced_runs(const Layout& previous);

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
};

// Returns `segments` as they were before indexing. Damage is recorded.
Result<SegmentList> rescan_segments(std::span<const std::shared_ptr<const Segment>> segments, DamageLog& damage_log);

}  // namespace tidemark::journal
