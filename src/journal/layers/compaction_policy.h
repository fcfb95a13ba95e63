// Decides which layers to merge, which files to empty, and how far trimming may run ahead. It does no I/O. See
// journal/compaction-debt.md.
#pragma once

#include <optional>
#include <set>

#include "journal/layers/layer.h"

namespace tidemark::journal {

struct MergeProgress {
  uint64_t index_bytes = 0;
  uint64_t copied_bytes = 0;
  uint64_t freed_bytes = 0;  // By the commits of an incremental evacuation, or the end of an atomic merge.
};

// Merges the layers from `first_layer_index` to the newest.
struct CompactionPlan {
  bool is_incremental() const { return base_layer_count != 0; }
  // Returns the part of the permitted growth that `progress` earns.
  double compute_growth_credit_bytes(const MergeProgress& progress) const;

  size_t first_layer_index = 0;
  uint64_t partition_bytes = 0;
  uint64_t data_file_bytes = 0;
  std::vector<DataFile> evacuated_files;  // Their live records are copied to new files. The oldest data is first.
  std::set<FileKey> punched_files;        // There is no room to evacuate them, so their unused pages are freed.
  uint64_t index_bytes = 0;               // Of the merged layers.
  uint64_t copied_bytes = 0;              // An estimate, as is `freed_bytes`.
  uint64_t freed_bytes = 0;
  // Trimming may add this much to the layers over the merge's duration. Not set while an older merge is in progress.
  std::optional<uint64_t> permitted_growth_bytes;
  uint64_t evacuation_growth_bytes = 0;  // Trimming may add this much more while the evacuation frees files.

  // Of an incremental merge; see layer_merge.h.
  size_t base_layer_count = 0;
  uint64_t index_commit_bytes = 0;  // It replaces partitions of the base once it has written at least this much.
  uint64_t data_commit_bytes = 0;   // It copies at most this much before it frees the sources.
};

struct CompactionInputs {
  const LayerList& layers;
  const LayerUsage& usage;
  size_t first_idle_layer_index = 0;  // The older layers are being merged already.
  bool needs_full_merge = false;
  bool has_backlog = false;  // See MaintenancePacing.
  uint32_t first_log_segment_id = 0;
  uint64_t log_bytes = 0;
  uint64_t segment_bytes = 0;                   // The sizes of partitions and of atomic merges are proportional to it.
  uint64_t available_bytes = 0;                 // On the disk.
  uint64_t spare_bytes = 0;                     // See StreamJournal::set_spare_bytes.
  uint64_t available_share_bytes = UINT64_MAX;  // See MaintenancePacing.
};

std::optional<CompactionPlan> plan_compaction(const CompactionInputs& inputs);

// Whether so little of `file` is live that waiting for more garbage would not make its evacuation much cheaper.
constexpr bool is_almost_empty(const DataFileDescriptor& file) { return file.live_bytes < file.size_bytes / 32; }

// The most that one optional piece of maintenance may write, since several journals share the disk.
inline constexpr uint64_t kWriteBudgetDivisor = 4;
constexpr uint64_t get_write_budget_bytes(uint64_t available_bytes) { return available_bytes / kWriteBudgetDivisor; }
// The least write budget with which all of `layers` can be merged.
uint64_t compute_full_merge_bytes(const LayerList& layers);
// Bounds what the newer layers have superseded in the older ones, which only a merge with the oldest layer finds out.
uint64_t sum_unmerged_bytes(const LayerList& layers);
// What compactions will free if the disk is short of space.
uint64_t estimate_reclaimable_bytes(const LayerUsage& usage);

}  // namespace tidemark::journal
