#include "journal/compaction_policy.h"

#include <cmath>

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr size_t kMergeFanIn = 4;
// Evacuating a file with this live share copies seven bytes for each that it frees, so fuller ones stay.
constexpr double kMaximumUtilization = 0.875;
// Garbage may take this multiple of the spare bytes that remain, which is two thirds of the room beside the live data.
constexpr uint64_t kGarbagePerSpareByte = 2;
constexpr uint64_t kMinimumGarbageDivisor = 12;  // Of the live bytes.
// A full merge rewrites the index, so it waits for possible garbage of a multiple of the index's size in this range.
constexpr uint64_t kMinimumFullMergeFactor = 2;
constexpr uint64_t kMaximumFullMergeFactor = 32;
// Files below this fraction of the stored bytes, within the two bounds, are combined.
constexpr uint64_t kSmallFileDivisor = 1024;
constexpr uint64_t kMinimumSmallFileBytes = 16 * kKibibyte;
constexpr uint64_t kMaximumSmallFileBytes = 4 * kMebibyte;
// These bound the memory of one merge, which takes 12 bytes per evacuated record.
constexpr uint64_t kMaximumEvacuatedBytes = 32 * kGibibyte;
constexpr size_t kMaximumPunchedFileCount = 16;

double get_utilization(const DataFileDescriptor& file) {
  return static_cast<double>(file.live_bytes) / static_cast<double>(std::max<uint64_t>(file.size_bytes, 1));
}

// The garbage freed per copied byte, weighted by age: most of the live records of a young file are about to be
// superseded, while an old file keeps its garbage for long. It is a variant of the cost-benefit policy of Sprite LFS.
double compute_evacuation_priority(const CompactionInputs& inputs, const DataFile& file) {
  const double age = inputs.first_log_segment_id - std::min(inputs.first_log_segment_id - 1, file.origin_segment_id);
  const double utilization = get_utilization(file.descriptor);
  return (1 - utilization) / utilization * std::sqrt(age);
}

uint64_t get_live_bytes(const LayerUsage& usage) {
  return usage.total_bytes - std::min(usage.total_bytes, usage.garbage_bytes + usage.unpinned_bytes);
}

// The longer a file stays, the fewer of its records have to be copied. So garbage may use the room that there is.
uint64_t compute_excess_garbage_bytes(const CompactionInputs& inputs) {
  const uint64_t tolerated_bytes =
      std::clamp(kGarbagePerSpareByte * inputs.spare_bytes, get_live_bytes(inputs.usage) / kMinimumGarbageDivisor,
                 get_live_bytes(inputs.usage) / 2 + inputs.log_bytes);
  return inputs.usage.garbage_bytes - std::min(inputs.usage.garbage_bytes, tolerated_bytes);
}

uint64_t sum_evacuable_garbage_bytes(const LayerList& layers) {
  uint64_t bytes = 0;
  for (const auto& layer : layers) {
    for (const DataFile& file : layer->files) {
      if (get_utilization(file.descriptor) < kMaximumUtilization) bytes += file.descriptor.get_garbage_bytes();
    }
  }
  return bytes;
}

// Evacuates files by priority until they free `excess_bytes`. Returns nullopt if not even the index fits.
std::optional<CompactionPlan> choose_files(const CompactionInputs& inputs, size_t first_layer_index,
                                           uint64_t excess_bytes) {
  CompactionPlan plan{.first_layer_index = first_layer_index};
  std::vector<std::pair<double, const DataFile*>> files;
  for (const auto& layer : std::span(inputs.layers).subspan(first_layer_index)) {
    plan.index_bytes += layer->get_index_bytes();
    for (const DataFile& file : layer->files) files.emplace_back(compute_evacuation_priority(inputs, file), &file);
  }
  if (plan.index_bytes > get_write_budget_bytes(inputs.available_bytes)) return std::nullopt;
  const uint64_t room_bytes = get_write_budget_bytes(inputs.available_bytes) - plan.index_bytes;
  // All journals on the disk may be merging at once.
  const uint64_t budget_bytes = std::min({room_bytes, inputs.spare_bytes / 2, kMaximumEvacuatedBytes});

  const uint64_t small_bytes =
      std::clamp(inputs.usage.total_bytes / kSmallFileDivisor, kMinimumSmallFileBytes, kMaximumSmallFileBytes);
  const auto is_small = [&](const DataFileDescriptor& file) { return file.size_bytes < small_bytes; };
  const bool combines_small_files = static_cast<size_t>(std::ranges::count_if(files, is_small, [](const auto& each) {
                                      return each.second->descriptor;
                                    })) >= kMergeFanIn;
  std::ranges::sort(files, std::greater(), [](const auto& each) { return each.first; });
  for (const auto& [priority, data_file] : files) {
    const DataFileDescriptor& file = data_file->descriptor;
    const bool is_sparse =
        is_almost_empty(file) || (plan.freed_bytes < excess_bytes && get_utilization(file) < kMaximumUtilization);
    if (!is_sparse && !(combines_small_files && is_small(file))) continue;
    const bool has_new_garbage =
        file.punched_live_bytes == 0 ||
        static_cast<double>(file.live_bytes) < kMaximumUtilization * static_cast<double>(file.punched_live_bytes);
    if (plan.copied_bytes + file.live_bytes <= (plan.copied_bytes == 0 ? room_bytes : budget_bytes)) {
      plan.copied_bytes += file.live_bytes;
      plan.evacuated_files.push_back(*data_file);
    } else if (file.live_bytes > room_bytes && is_sparse && has_new_garbage &&
               plan.punched_files.size() < kMaximumPunchedFileCount) {
      plan.punched_files.insert(file.key);
    } else {
      continue;
    }
    plan.freed_bytes += file.get_garbage_bytes();
  }
  std::ranges::sort(plan.evacuated_files, {}, &DataFile::origin_segment_id);
  return plan;
}

std::optional<CompactionPlan> plan_full_merge(const CompactionInputs& inputs) {
  const LayerUsage& usage = inputs.usage;
  // Only a merge with the oldest layer finds out how much of it the newer ones have superseded.
  uint64_t unmerged_bytes = usage.unpinned_bytes;
  for (const auto& layer : std::span(inputs.layers).subspan(1)) unmerged_bytes += layer->extent_bytes;
  // With tiny records the index is large, and half of the stored bytes is reached first.
  const uint64_t threshold_bytes = std::min(std::clamp(inputs.spare_bytes, kMinimumFullMergeFactor * usage.index_bytes,
                                                       kMaximumFullMergeFactor * usage.index_bytes),
                                            usage.total_bytes / 2);
  uint64_t excess_bytes = compute_excess_garbage_bytes(inputs);
  const bool is_index_due = inputs.needs_full_merge || unmerged_bytes > threshold_bytes;
  if (!is_index_due && unmerged_bytes + excess_bytes <= threshold_bytes) return std::nullopt;

  excess_bytes = std::min(excess_bytes, sum_evacuable_garbage_bytes(inputs.layers));
  if (!is_index_due && unmerged_bytes + excess_bytes <= threshold_bytes) return std::nullopt;
  std::optional<CompactionPlan> plan = choose_files(inputs, 0, excess_bytes);
  if (!plan || (!is_index_due && plan->freed_bytes == 0)) return std::nullopt;
  plan->permitted_growth_bytes = inputs.spare_bytes / 2;
  // A debt that one merge cannot pay must at least shrink.
  if (plan->freed_bytes < excess_bytes) plan->permitted_growth_bytes = plan->freed_bytes * 3 / 4;
  return plan;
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
  if (inputs.first_idle_layer_index == 0) {
    if (std::optional<CompactionPlan> plan = plan_full_merge(inputs)) return plan;
  }
  const std::optional<size_t> tier_start = find_tier_start(inputs);
  if (!tier_start) return std::nullopt;
  std::optional<CompactionPlan> plan = choose_files(inputs, *tier_start, /*excess_bytes=*/0);
  // The next full merge waits for this one.
  if (plan && inputs.first_idle_layer_index == 0) plan->permitted_growth_bytes = inputs.spare_bytes / 8;
  return plan;
}

uint64_t estimate_reclaimable_bytes(const LayerUsage& usage) {
  const uint64_t dead_bytes = usage.garbage_bytes + usage.unpinned_bytes;
  const uint64_t tolerated_bytes =
      static_cast<uint64_t>(static_cast<double>(get_live_bytes(usage)) * (1 / kMaximumUtilization - 1)) +
      kMinimumFullMergeFactor * usage.index_bytes;
  return dead_bytes - std::min(dead_bytes, tolerated_bytes);
}

}  // namespace tidemark::journal
