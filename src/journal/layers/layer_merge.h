// One merge of consecutive layers. It proceeds in key order, and then copies the live records of the evacuated files.
//
// An *atomic* merge takes effect with one change of the manifest, so it needs free space for its whole output.
//
// An *incremental* merge replaces the oldest layer, its *base*, a few partitions at a time. The other inputs stay whole
// until the last partition, so meanwhile the base repeats some of their entries, and refers to their files. It then
// replaces the evacuated files, a few at a time. Each intermediate state is a valid input of a later merge, so an
// interrupted merge needs no recovery. See journal/layer-partitions.md.
#pragma once

#include "journal/index/version_selector.h"
#include "journal/journal_state.h"
#include "journal/layers/compaction_policy.h"
#include "journal/log/segment_pool.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class LayerMerge {
 public:
  // `plan` is for the current layout.
  LayerMerge(JournalState& state, SegmentPool& segment_pool, CompactionPlan plan);

  // Does one bounded step, and returns the bytes that trimming may add to the layers in return. Without
  // `may_drop_zeros`, it also keeps the zeros records that hide nothing. After an error, only `cancel` may be called.
  Result<double> run_step(bool may_drop_zeros);
  bool has_ended() const { return phase_ == Phase::kEnded; }
  // Removes the files that have not taken effect.
  Status cancel() { return writer_.discard(); }

  // The layers of the current layout that it has yet to replace.
  const LayerList& get_inputs() const { return inputs_; }
  bool paces_trimming() const { return plan_.permitted_growth_bytes.has_value(); }
  // Whether other writers have taken the space that it was planned for.
  bool lacks_space() const { return state_.get_available_bytes() < get_write_budget_bytes(initial_available_bytes_); }

 private:
  enum class Phase : uint8_t { kIndex, kEvacuation, kEnded };

  Status merge_next_windows(bool drops_leading_zeros);
  Status evacuate_next_files();

  // Returns the end of the first partition of the base that ends after `position_`, unless that is the last one.
  std::optional<VolumePosition> find_base_boundary() const;
  Status install_prefix();
  Status install_output();
  Status install_evacuations();
  // Commits `layout` with `output`, which may be nullptr, in place of the first `input_count` inputs.
  Status replace_inputs(Layout layout, size_t input_count, const std::shared_ptr<const Layer>& output);

  JournalState& state_;
  SegmentPool& segment_pool_;
  CompactionPlan plan_;
  // It has no layers, segments or runs: a reference to a deleted file would keep its space allocated.
  Layout initial_layout_;
  LayerList inputs_;
  const uint64_t initial_available_bytes_;
  const bool has_droppable_zeros_;
  VersionSelector selector_;
  LayerWriter writer_;
  Phase phase_ = Phase::kIndex;
  VolumePosition position_;
  MergeProgress step_progress_;
  uint64_t uncommitted_bytes_ = 0;
  std::vector<Evacuation> uncommitted_evacuations_;
};

}  // namespace tidemark::journal
