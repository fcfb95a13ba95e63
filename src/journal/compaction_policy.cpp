#include "journal/compaction_policy.h"

#include <cmath>

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr size_t kMergeFanIn = 4;
// A file is evacuated while its live share is below the first value, or below the second if space is short.
constexpr double kMinimumUtilization = 0.5;
constexpr double kMinimumUtilizationWhenShort = 0.875;
// Space becomes short gradually, as the disk's available share falls from the first value to the second. Evacuating
// files that are 7/8 live costs seven times the writes, so it must not be the steady state of a disk that has room.
constexpr double kAmpleAvailableShare = 0.12;
constexpr double kShortAvailableShare = 0.04;
// It never does for a journal whose possible garbage is below this fraction of the available bytes.
constexpr uint64_t kGarbageAllowanceDivisor = 8;
// A full merge rewrites the index, so it waits for possible garbage of this multiple of the index's size.
constexpr uint64_t kFullMergeCostFactor = 24;
constexpr uint64_t kFullMergeCostFactorWhenShort = 2;
// With tiny records the index is large, and this fraction of the stored bytes is reached first.
constexpr uint64_t kMaximumUnmergedDivisor = 2;
// Files below this fraction of the stored bytes, within the two bounds, are combined.
constexpr uint64_t kSmallFileDivisor = 1024;
constexpr uint64_t kMinimumSmallFileBytes = 16 * kKibibyte;
constexpr uint64_t kMaximumSmallFileBytes = 4 * kMebibyte;
// These bound the memory of one merge, which takes 12 bytes per evacuated record.
constexpr uint64_t kMaximumEvacuatedBytes = 32 * kGibibyte;
constexpr size_t kMaximumPunchedFileCount = 16;
// All copies on a disk may be merging at once, so a large merge takes only this fraction of the available bytes.
constexpr uint64_t kEvacuatedShareDivisor = 16;
constexpr uint64_t kMinimumEvacuatedBytes = 128 * kMebibyte;

double get_utilization(const DataFileDescriptor& file) {
  return static_cast<double>(file.live_bytes) / static_cast<double>(std::max<uint64_t>(file.size_bytes, 1));
}

// Returns 0 with ample space, and up to 1 when it is short.
double measure_space_pressure(const CompactionInputs& inputs, uint64_t garbage_bytes) {
  if (garbage_bytes <= inputs.available_bytes / kGarbageAllowanceDivisor) return 0;
  const double available_share =
      static_cast<double>(inputs.available_bytes) / static_cast<double>(std::max<uint64_t>(inputs.disk_bytes, 1));
  return std::clamp((kAmpleAvailableShare - available_share) / (kAmpleAvailableShare - kShortAvailableShare), 0.0, 1.0);
}

struct EstimatedPlan {
  CompactionPlan plan;
  uint64_t freed_bytes = 0;  // By this merge, and by the next ones if the files do not fit into one.
};

// Evacuates the emptiest files first. Returns nullopt if not even the index fits.
std::optional<EstimatedPlan> choose_files(const CompactionInputs& inputs, size_t first_layer_index,
                                          double minimum_utilization) {
  uint64_t index_bytes = 0;
  std::vector<DataFileDescriptor> files;
  for (const auto& layer : std::span(inputs.layers).subspan(first_layer_index)) {
    index_bytes += layer->get_index_bytes();
    for (const DataFile& file : layer->files) files.push_back(file.descriptor);
  }
  const uint64_t budget_bytes = get_write_budget_bytes(inputs.available_bytes);
  if (index_bytes > budget_bytes) return std::nullopt;

  const uint64_t small_bytes =
      std::clamp(inputs.usage.total_bytes / kSmallFileDivisor, kMinimumSmallFileBytes, kMaximumSmallFileBytes);
  const auto is_small = [&](const DataFileDescriptor& file) { return file.size_bytes < small_bytes; };
  const bool combines_small_files = static_cast<size_t>(std::ranges::count_if(files, is_small)) >= kMergeFanIn;
  std::erase_if(files, [&](const DataFileDescriptor& file) {
    return get_utilization(file) >= minimum_utilization && !(combines_small_files && is_small(file));
  });
  std::ranges::sort(files, {},
                    [](const DataFileDescriptor& file) { return std::pair(get_utilization(file), file.key); });

  const uint64_t copy_budget_bytes = std::min(
      budget_bytes - index_bytes,
      std::clamp(inputs.available_bytes / kEvacuatedShareDivisor, kMinimumEvacuatedBytes, kMaximumEvacuatedBytes));
  uint64_t copied_bytes = 0;
  EstimatedPlan estimated{{.first_layer_index = first_layer_index}};
  for (const DataFileDescriptor& file : files) {
    const bool is_sparse = get_utilization(file) < minimum_utilization;
    if (file.live_bytes > copy_budget_bytes) {
      const bool has_new_garbage =
          file.punched_live_bytes == 0 ||
          static_cast<double>(file.live_bytes) < minimum_utilization * static_cast<double>(file.punched_live_bytes);
      if (!is_sparse || !has_new_garbage) continue;
      if (estimated.plan.punched_files.size() < kMaximumPunchedFileCount) estimated.plan.punched_files.insert(file.key);
    } else if (copied_bytes + file.live_bytes <= copy_budget_bytes) {
      copied_bytes += file.live_bytes;
      estimated.plan.evacuated_files.insert(file.key);
    }
    if (is_sparse) estimated.freed_bytes += file.get_garbage_bytes();
  }
  return estimated;
}

// Returns the oldest layer that is no larger than its share of a merge with all newer ones.
std::optional<size_t> find_tier_start(const CompactionInputs& inputs) {
  std::optional<size_t> start;
  uint64_t total_bytes = 0;
  for (size_t index = inputs.layers.size(); index-- > inputs.first_idle_layer_index;) {
    const uint64_t index_bytes = inputs.layers[index]->get_index_bytes();
    total_bytes += index_bytes;
    if (inputs.layers.size() - index >= kMergeFanIn && index_bytes * kMergeFanIn <= total_bytes) start = index;
  }
  return start;
}

}  // namespace

std::optional<CompactionPlan> plan_compaction(const CompactionInputs& inputs) {
  if (inputs.layers.empty()) return std::nullopt;
  const LayerUsage& usage = inputs.usage;
  // Only a merge with the oldest layer finds out how much of it the newer ones have superseded.
  uint64_t unmerged_bytes = usage.unpinned_bytes;
  for (const auto& layer : std::span(inputs.layers).subspan(1)) unmerged_bytes += layer->extent_bytes;
  unmerged_bytes = std::min(unmerged_bytes, usage.total_bytes);
  const double minimum_utilization =
      std::lerp(kMinimumUtilization, kMinimumUtilizationWhenShort, measure_space_pressure(inputs, usage.garbage_bytes));

  if (inputs.first_idle_layer_index == 0) {
    const auto factor =
        static_cast<uint64_t>(std::lerp(double{kFullMergeCostFactor}, double{kFullMergeCostFactorWhenShort},
                                        measure_space_pressure(inputs, usage.garbage_bytes + unmerged_bytes)));
    const uint64_t threshold_bytes = std::min(factor * usage.index_bytes, usage.total_bytes / kMaximumUnmergedDivisor);
    if (inputs.needs_full_merge || unmerged_bytes + usage.garbage_bytes > threshold_bytes) {
      std::optional<EstimatedPlan> full = choose_files(inputs, 0, minimum_utilization);
      if (full && (inputs.needs_full_merge || unmerged_bytes + full->freed_bytes > threshold_bytes)) {
        return std::move(full->plan);
      }
    }
  }
  const std::optional<size_t> tier_start = find_tier_start(inputs);
  if (!tier_start) return std::nullopt;
  return choose_files(inputs, *tier_start, minimum_utilization).transform([](EstimatedPlan estimated) {
    return std::move(estimated.plan);
  });
}

uint64_t estimate_reclaimable_bytes(const LayerUsage& usage) {
  const uint64_t dead_bytes = usage.garbage_bytes + usage.unpinned_bytes;
  const auto live_bytes = static_cast<double>(usage.total_bytes - std::min(usage.total_bytes, dead_bytes));
  const uint64_t tolerated_bytes = static_cast<uint64_t>(live_bytes / kMinimumUtilizationWhenShort - live_bytes) +
                                   kFullMergeCostFactorWhenShort * usage.index_bytes;
  return dead_bytes - std::min(dead_bytes, tolerated_bytes);
}

}  // namespace tidemark::journal
