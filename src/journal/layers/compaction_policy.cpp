#include "journal/layers/compaction_policy.h"

#include <cmath>

#include "base/units.h"
#include "journal/layers/layer_writer.h"

namespace tidemark::journal {
namespace {

constexpr size_t kCompactionPolicyMergeFanIn = 4;
// Evacuating a file with this live share copies seven bytes for each that it frees, so fuller ones stay.
constexpr double kMaximumUtilization = 0.875;
// Garbage may take this multiple of the spare bytes that remain, which is two thirds of the room beside the live data.
constexpr uint64_t kGarbagePerSpareByte = 2;
// During a backlog, that multiple and the upper bound of the garbage are this much higher.
constexpr uint64_t kBacklogGarbageFactor = 3;
constexpr uint64_t kMinimumGarbageDivisor = 12;  // Of the live bytes.
// A full merge rewrites the index, so it waits for possible garbage of a multiple of the index's size in this range.
constexpr uint64_t kMinimumFullMergeFactor = 2;
constexpr uint64_t kMaximumFullMergeFactor = 32;
// Within that range, it waits for this fraction of the log during a backlog, so that small journals save syncs.
constexpr uint64_t kBacklogBatchDivisor = 4;
// Files below this fraction of the stored bytes, within the two bounds, are combined.
constexpr uint64_t kSmallFileDivisor = 1024;
constexpr uint64_t kMinimumSmallFileBytes = 16 * kKibibyte;
constexpr uint64_t kMaximumSmallFileBytes = 4 * kMebibyte;
constexpr size_t kMaximumPunchedFileCount = 16;  // Bounds the memory of one merge.
// Merging a byte of the index takes about as long as copying this many bytes.
constexpr uint64_t kIndexWorkFactor = 2;
// A new data file takes this fraction of the stored bytes, so that little free space suffices to evacuate it, and
// a partition this fraction of the index.
constexpr uint64_t kOutputFileDivisor = 64;
constexpr uint64_t kMinimumDataFileBytes = 128 * kKibibyte;
constexpr uint64_t kMaximumPartitionsPerSegment = 4;
// A full merge is atomic if it writes no more than so many segments' size.
constexpr uint64_t kAtomicMergeSegmentCount = 16;
// Each commit of an incremental merge rewrites the metadata, so it waits for this multiple of its size if that fits.
constexpr uint64_t kCommitBytesPerMetadataByte = 32;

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

uint64_t get_garbage_factor(const CompactionInputs& inputs) { return inputs.has_backlog ? kBacklogGarbageFactor : 1; }

// All journals on the disk may be merging at once, and a part of spare_bytes can be log that awaits trimming.
uint64_t get_output_budget_bytes(const CompactionInputs& inputs) {
  return std::min(inputs.spare_bytes, inputs.available_share_bytes) / 2;
}

// The longer a file stays, the fewer of its records have to be copied. So garbage may use the room that there is.
uint64_t compute_excess_garbage_bytes(const CompactionInputs& inputs) {
  const uint64_t live_bytes = get_live_bytes(inputs.usage);
  const uint64_t budget_bytes = std::min(kGarbagePerSpareByte * inputs.spare_bytes, live_bytes / 2 + inputs.log_bytes);
  const uint64_t tolerated_bytes =
      std::max(get_garbage_factor(inputs) * budget_bytes, live_bytes / kMinimumGarbageDivisor);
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

// A snapshot arrives as several layers with ascending key ranges, which together are the base.
size_t count_base_layers(const LayerList& layers) {
  const auto overlaps = [](const auto& older, const auto& newer) {
    return older->partitions.back().end > newer->partitions.front().first;
  };
  return std::min<size_t>(std::ranges::adjacent_find(layers, overlaps) - layers.begin() + 1, layers.size());
}

// Returns the space that the evacuation of `file` takes before any file is freed.
uint64_t estimate_evacuation_bytes(const CompactionPlan& plan, const DataFile& file) {
  if (!plan.is_incremental()) return file.descriptor.live_bytes;
  return file.entry_count * (sizeof(IndexEntry) + sizeof(Move)) +
         (file.needs_splitting() ? file.descriptor.live_bytes : 0);
}

// `room_bytes` is the write budget beyond the least that the merge needs.
void choose_output_sizes(const CompactionInputs& inputs, uint64_t room_bytes, CompactionPlan& plan) {
  plan.partition_bytes = std::min(
      std::max(inputs.segment_bytes / kMaximumPartitionsPerSegment, inputs.usage.index_bytes / kOutputFileDivisor),
      kMaximumPartitionBytes);
  plan.data_file_bytes =
      std::min(std::clamp(inputs.usage.total_bytes / kOutputFileDivisor, kMinimumDataFileBytes, kMaximumDataFileBytes),
               room_bytes);
  const uint64_t amortizing_bytes =
      kCommitBytesPerMetadataByte * round_down(inputs.layers.front()->metadata_bytes, kBlockBytes);
  plan.index_commit_bytes = std::min(std::max(plan.partition_bytes / 2, amortizing_bytes), room_bytes / 2);
  plan.data_commit_bytes = std::min(std::max(kAtomicMergeSegmentCount * inputs.segment_bytes, amortizing_bytes),
                                    std::min(room_bytes, std::max(get_output_budget_bytes(inputs), amortizing_bytes)));
}

// Evacuates files by priority until they free `excess_bytes`. Returns nullopt if not even the index fits.
std::optional<CompactionPlan> choose_files(const CompactionInputs& inputs, CompactionPlan plan, uint64_t excess_bytes) {
  const auto layers = std::span(inputs.layers).subspan(plan.first_layer_index);
  for (const auto& layer : layers) plan.index_bytes += layer->get_index_bytes();
  const uint64_t required_bytes = plan.is_incremental() ? compute_full_merge_bytes(inputs.layers) : plan.index_bytes;
  if (required_bytes > get_write_budget_bytes(inputs.available_bytes)) return std::nullopt;
  const uint64_t room_bytes = get_write_budget_bytes(inputs.available_bytes) - required_bytes;
  choose_output_sizes(inputs, room_bytes, plan);
  // The rewrite of a large index must free enough to be worth it.
  const uint64_t budget_bytes =
      std::min(room_bytes, std::max(get_output_budget_bytes(inputs), plan.is_incremental() ? plan.index_bytes / 4 : 0));

  std::vector<std::pair<double, const DataFile*>> files;
  for (const auto& layer : layers) {
    for (const DataFile& file : layer->files) files.emplace_back(compute_evacuation_priority(inputs, file), &file);
  }
  const uint64_t small_bytes =
      std::clamp(inputs.usage.total_bytes / kSmallFileDivisor, kMinimumSmallFileBytes, kMaximumSmallFileBytes);
  const auto is_small = [&](const DataFileDescriptor& file) { return file.size_bytes < small_bytes; };
  const bool combines_small_files = static_cast<size_t>(std::ranges::count_if(files, is_small, [](const auto& each) {
                                      return each.second->descriptor;
                                    })) >= kCompactionPolicyMergeFanIn;
  std::ranges::sort(files, std::greater(), [](const auto& each) { return each.first; });
  uint64_t reserved_bytes = 0;
  for (const auto& [priority, data_file] : files) {
    const DataFileDescriptor& file = data_file->descriptor;
    const bool is_sparse =
        is_almost_empty(file) || (plan.freed_bytes < excess_bytes && get_utilization(file) < kMaximumUtilization);
    if (!is_sparse && !(combines_small_files && is_small(file))) continue;
    const bool has_new_garbage =
        file.punched_live_bytes == 0 ||
        static_cast<double>(file.live_bytes) < kMaximumUtilization * static_cast<double>(file.punched_live_bytes);
    const uint64_t evacuation_bytes = estimate_evacuation_bytes(plan, *data_file);
    if (file.live_bytes <= room_bytes && (reserved_bytes == 0 || reserved_bytes + evacuation_bytes <= budget_bytes)) {
      reserved_bytes += evacuation_bytes;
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

// Returns the number of leading layers that an unfinished incremental merge ties together.
size_t count_referenced_layers(const LayerList& layers) {
  size_t count = 0;
  for (size_t index = 0; index < layers.size(); ++index) {
    const size_t referenced_count = layers[index]->referenced_layer_count;
    if (referenced_count != 0) count = std::max(count, index + 1 + referenced_count);
  }
  return count;
}

// Omits the absent entries, and the parity page that even the smallest partition has.
uint64_t estimate_entry_bytes(const LayerList& layers) {
  uint64_t bytes = 0;
  for (const auto& layer : layers) {
    bytes += layer->partition_bytes - layer->partitions.size() * kIndexPageBytes -
             layer->absent_entry_count * sizeof(IndexEntry);
  }
  return bytes;
}

std::optional<CompactionPlan> plan_full_merge(const CompactionInputs& inputs) {
  const LayerUsage& usage = inputs.usage;
  const uint64_t unmerged_bytes = usage.unpinned_bytes + sum_unmerged_bytes(inputs.layers);
  const uint64_t index_bytes = estimate_entry_bytes(inputs.layers);
  const uint64_t batch_bytes = inputs.has_backlog ? inputs.log_bytes / kBacklogBatchDivisor : 0;
  // With tiny records the index is large, and half of the stored bytes is reached first.
  const uint64_t threshold_bytes =
      std::min(std::clamp(std::max(inputs.spare_bytes, batch_bytes), kMinimumFullMergeFactor * index_bytes,
                          kMaximumFullMergeFactor * index_bytes),
               usage.total_bytes / 2);
  uint64_t excess_bytes = compute_excess_garbage_bytes(inputs);
  const bool is_index_due =
      inputs.needs_full_merge || count_referenced_layers(inputs.layers) != 0 || unmerged_bytes > threshold_bytes;
  if (!is_index_due && unmerged_bytes + excess_bytes <= threshold_bytes) return std::nullopt;

  excess_bytes = std::min(excess_bytes, sum_evacuable_garbage_bytes(inputs.layers));
  if (!is_index_due && unmerged_bytes + excess_bytes <= threshold_bytes) return std::nullopt;
  std::optional<CompactionPlan> plan = choose_files(inputs, {}, excess_bytes);
  // Each freed byte also raises the tolerated garbage, so this much removes the excess.
  const uint64_t sufficient_bytes = excess_bytes / (1 + get_garbage_factor(inputs) * kGarbagePerSpareByte);
  if (!plan || plan->freed_bytes < sufficient_bytes ||
      plan->index_bytes + plan->copied_bytes > kAtomicMergeSegmentCount * inputs.segment_bytes) {
    plan = choose_files(inputs, {.base_layer_count = count_base_layers(inputs.layers)},
                        std::max(sufficient_bytes, plan ? std::min(plan->freed_bytes, excess_bytes) : 0));
  }
  if (!plan || (!is_index_due && plan->freed_bytes == 0)) return std::nullopt;
  // A debt that one merge cannot pay must at least shrink.
  const uint64_t repaid_bytes = plan->freed_bytes * 3 / 4;
  // Until the merge frees space, its output can take one half of spare_bytes, and trimming the other.
  uint64_t growth_bytes = inputs.spare_bytes / 2;
  const bool leaves_debt = plan->freed_bytes < excess_bytes;
  if (leaves_debt) growth_bytes = std::min(growth_bytes, repaid_bytes);
  if (leaves_debt || plan->is_incremental())
    plan->evacuation_growth_bytes = repaid_bytes - std::min(repaid_bytes, growth_bytes);
  plan->permitted_growth_bytes = growth_bytes;
  return plan;
}

// Returns the oldest layer that is no larger than its share of a merge with all newer ones, if that merge fits.
std::optional<size_t> find_tier_start(const CompactionInputs& inputs) {
  std::optional<size_t> start;
  uint64_t total_bytes = 0;
  const size_t first_index = std::max(inputs.first_idle_layer_index, count_referenced_layers(inputs.layers));
  for (size_t index = inputs.layers.size(); index-- > first_index;) {
    const uint64_t index_bytes = inputs.layers[index]->get_index_bytes();
    total_bytes += index_bytes;
    if (total_bytes > get_write_budget_bytes(inputs.available_bytes)) break;
    if (inputs.layers.size() - index >= kCompactionPolicyMergeFanIn &&
        index_bytes * kCompactionPolicyMergeFanIn <= total_bytes)
      start = index;
  }
  return start;
}

}  // namespace

double CompactionPlan::compute_growth_credit_bytes(const MergeProgress& progress) const {
  const auto get_share = [](uint64_t total_bytes, uint64_t step_work, uint64_t total_work) {
    return static_cast<double>(total_bytes) * static_cast<double>(step_work) /
           static_cast<double>(std::max<uint64_t>(total_work, 1));
  };
  return get_share(permitted_growth_bytes.value_or(0), kIndexWorkFactor * progress.index_bytes + progress.copied_bytes,
                   kIndexWorkFactor * index_bytes + copied_bytes) +
         get_share(evacuation_growth_bytes, progress.freed_bytes, freed_bytes);
}

std::optional<CompactionPlan> plan_compaction(const CompactionInputs& inputs) {
  if (inputs.layers.empty()) return std::nullopt;
  if (inputs.first_idle_layer_index == 0) {
    if (std::optional<CompactionPlan> plan = plan_full_merge(inputs)) return plan;
  }
  const std::optional<size_t> tier_start = find_tier_start(inputs);
  if (!tier_start) return std::nullopt;
  std::optional<CompactionPlan> plan = choose_files(inputs, {.first_layer_index = *tier_start}, /*excess_bytes=*/0);
  // The next full merge waits for this one.
  if (plan && inputs.first_idle_layer_index == 0) plan->permitted_growth_bytes = inputs.spare_bytes / 8;
  return plan;
}

// The base grows by the newer layers before those are freed.
uint64_t compute_full_merge_bytes(const LayerList& layers) {
  const size_t base_layer_count = count_base_layers(layers);
  uint64_t bytes = 0;
  uint64_t largest_partition_bytes = 0;
  for (const auto& layer : std::span(layers).first(base_layer_count)) {
    bytes += layer->metadata_bytes;
    largest_partition_bytes = std::max(largest_partition_bytes, layer->largest_partition_bytes);
  }
  for (const auto& layer : std::span(layers).subspan(base_layer_count)) bytes += layer->get_index_bytes();
  return bytes + largest_partition_bytes;
}

uint64_t sum_unmerged_bytes(const LayerList& layers) {
  uint64_t bytes = 0;
  for (size_t index = 1; index < layers.size(); ++index) bytes += layers[index]->extent_bytes;
  return bytes;
}

uint64_t estimate_reclaimable_bytes(const LayerUsage& usage) {
  const uint64_t dead_bytes = usage.garbage_bytes + usage.unpinned_bytes;
  const uint64_t tolerated_bytes =
      static_cast<uint64_t>(static_cast<double>(get_live_bytes(usage)) * (1 / kMaximumUtilization - 1)) +
      kMinimumFullMergeFactor * usage.index_bytes;
  return dead_bytes - std::min(dead_bytes, tolerated_bytes);
}

}  // namespace tidemark::journal
