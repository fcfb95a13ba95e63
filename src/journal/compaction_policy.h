// Decides which layers to merge and which files to empty. It does no I/O. See journal/layers.md.
#pragma once

#include <optional>
#include <set>

#include "journal/layer.h"

namespace tidemark::journal {

// Merges the layers from `first_layer_index` to the newest.
struct CompactionPlan {
  size_t first_layer_index = 0;
  std::set<FileKey> evacuated_files;  // Their live records are copied to new files.
  std::set<FileKey> punched_files;    // There is no room to evacuate them, so their unused pages are freed.
};

struct CompactionInputs {
  const LayerList& layers;
  const LayerUsage& usage;
  size_t first_idle_layer_index = 0;  // The older layers are being merged already.
  bool needs_full_merge = false;
  uint64_t available_bytes = 0;  // On the disk.
  uint64_t disk_bytes = UINT64_MAX;
};

std::optional<CompactionPlan> plan_compaction(const CompactionInputs& inputs);

// The most that one optional piece of maintenance may write, since several journals share the disk.
inline constexpr uint64_t kWriteBudgetDivisor = 4;
constexpr uint64_t get_write_budget_bytes(uint64_t available_bytes) { return available_bytes / kWriteBudgetDivisor; }
// What compactions will free if the disk is short of space.
uint64_t estimate_reclaimable_bytes(const LayerUsage& usage);

}  // namespace tidemark::journal
