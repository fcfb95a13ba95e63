#include "load/workload.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>

#include "common/content.h"

namespace tools {
namespace {

constexpr uint64_t kLogRegionDivisor = 16;
constexpr uint32_t kPageBytes = 4096;
constexpr int kDependentVolumeAttempts = 16;

template <typename Item>
std::discrete_distribution<uint32_t> create_distribution(const std::vector<Item>& items, double Item::* weight) {
  std::vector<double> weights;
  weights.reserve(items.size());
  for (const Item& item : items) weights.push_back(item.*weight);
  return {weights.begin(), weights.end()};
}

}  // namespace

std::vector<std::vector<AssignedVolume>> partition_volumes(const std::vector<VolumeDescription>& volumes,
                                                           const LoadOptions& options) {
  std::vector<uint32_t> ranking(volumes.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::shuffle(ranking, Random(options.seed));
  // In a closed loop every volume has the same queue depth.
  const double skew = options.is_closed_loop() ? 0 : options.volume_skew;
  double total_weight = 0;
  for (size_t rank = 1; rank <= ranking.size(); ++rank) total_weight += std::pow(rank, -skew);

  std::vector<std::vector<AssignedVolume>> partitions(std::min<size_t>(options.thread_count, volumes.size()));
  std::vector<double> shares(partitions.size());
  for (size_t rank = 1; rank <= ranking.size(); ++rank) {
    const size_t lightest = std::ranges::min_element(shares) - shares.begin();
    const uint32_t index = ranking[rank - 1];
    partitions[lightest].push_back({volumes[index], index, std::pow(rank, -skew) / total_weight});
    shares[lightest] += partitions[lightest].back().share;
  }
  return partitions;
}

BlockSampler::BlockSampler(uint64_t block_count, double skew)
    : block_count_(block_count),
      stride_(static_cast<uint64_t>(static_cast<double>(block_count) / std::numbers::phi)),
      inverse_exponent_(1 / (1 - skew)),
      integral_begin_(std::pow(0.5, 1 - skew)),
      integral_length_(std::pow(static_cast<double>(block_count) + 0.5, 1 - skew) - integral_begin_) {
  while (std::gcd(stride_, block_count_) != 1) ++stride_;
}

uint64_t BlockSampler::draw_block(Random& random) const {
  const uint64_t rank =
      std::llround(std::pow(integral_begin_ + random.draw_fraction() * integral_length_, inverse_exponent_));
  return static_cast<__uint128_t>(rank) * stride_ % block_count_;
}

Workload::Workload(const LoadOptions& options, const std::vector<AssignedVolume>& volumes,
                   const std::vector<uint64_t>& size_bytes, uint64_t seed)
    : options_(options),
      volumes_(volumes),
      random_(seed),
      block_bytes_(std::ranges::min(options.write_sizes, {}, &WriteSize::bytes).bytes),
      volume_distribution_(create_distribution(volumes, &AssignedVolume::share)),
      size_distribution_(create_distribution(options.write_sizes, &WriteSize::weight)) {
  const uint32_t largest_write_bytes = std::ranges::max(options.write_sizes, {}, &WriteSize::bytes).bytes;
  if (!options.working_set.is_contiguous() && largest_write_bytes > WorkingSet::kExtentBytes) {
    throw_error("write size={} exceeds the {} bytes of an extent of --stride", largest_write_bytes,
                WorkingSet::kExtentBytes);
  }
  for (size_t volume = 0; volume < volumes.size(); ++volume) {
    const uint64_t usable_bytes = options.working_set.get_packed_size(size_bytes[volume]) / kSectorBytes * kSectorBytes;
    if (usable_bytes < largest_write_bytes) {
      throw_error("write size={} exceeds the {} usable bytes of volume={}", largest_write_bytes, usable_bytes,
                  volumes[volume].description.name);
    }
    states_.push_back({usable_bytes, BlockSampler(usable_bytes / block_bytes_, options.block_skew)});
  }
}

std::optional<Operation> Workload::create_operation(uint32_t volume, int64_t scheduled_ns) {
  VolumeState& state = states_[volume];
  Operation operation{.volume = volume, .origin_volume = volume, .length = draw_length(), .scheduled_ns = scheduled_ns};
  if (options_.is_fill) {
    operation.length = std::min<uint64_t>(operation.length, state.size_bytes - state.sequential_offset);
    if (operation.length == 0) return std::nullopt;
  } else {
    operation.kind = draw_kind();
    if (operation.kind == OperationKind::kFlush) {
      operation.length = 0;
      return operation;
    }
    if (operation.kind != OperationKind::kLogWrite) {
      operation.offset = draw_offset(volume, operation.length);
      return operation;
    }
    operation.is_fua = options_.has_fua_logs;
    if (state.sequential_offset + operation.length > state.size_bytes / kLogRegionDivisor) state.sequential_offset = 0;
  }
  operation.offset = get_volume_offset(state.sequential_offset, operation.length);
  state.sequential_offset += operation.length;
  return operation;
}

Operation Workload::create_dependent_write(const Operation& log_write, int64_t scheduled_ns) {
  const uint32_t volume = draw_dependent_volume(log_write.volume);
  const uint32_t length = draw_length();
  return {.volume = volume,
          .origin_volume = log_write.origin_volume,
          .length = length,
          .offset = draw_offset(volume, length),
          .scheduled_ns = scheduled_ns,
          .dependency_id = log_write.write_id};
}

double Workload::draw_interarrival_factor() { return -std::log1p(-random_.draw_fraction()); }

OperationKind Workload::draw_kind() {
  // Dependent writes are not drawn, so the drawn operations are 1 - log_share of all operations.
  const double log_share = options_.get_log_share();
  const double value = random_.draw_fraction() * (1 - log_share);
  double cumulative_share = 0;
  for (const auto& [kind, share] : {std::pair(OperationKind::kRead, options_.read_fraction),
                                    {OperationKind::kLogWrite, log_share},
                                    {OperationKind::kFlush, options_.flush_fraction},
                                    {OperationKind::kTrim, options_.zero_fraction / 2},
                                    {OperationKind::kWriteZeroes, options_.zero_fraction / 2}}) {
    cumulative_share += share;
    if (value < cumulative_share) return kind;
  }
  return OperationKind::kDataWrite;
}

uint64_t Workload::draw_offset(uint32_t volume, uint32_t length) {
  const VolumeState& state = states_[volume];
  const uint64_t offset = std::min(state.blocks.draw_block(random_) * block_bytes_, state.size_bytes - length);
  const uint32_t alignment = std::min(std::bit_floor(length), kPageBytes);
  return get_volume_offset(offset / alignment * alignment, length);
}

uint64_t Workload::get_volume_offset(uint64_t packed_offset, uint32_t length) const {
  if (!options_.working_set.is_contiguous()) {
    const uint64_t extent_end = (packed_offset / WorkingSet::kExtentBytes + 1) * WorkingSet::kExtentBytes;
    packed_offset = std::min(packed_offset, extent_end - length);
  }
  return options_.working_set.unpack_offset(packed_offset);
}

uint32_t Workload::draw_dependent_volume(uint32_t log_volume) {
  const VolumeDescription& log = volumes_[log_volume].description;
  uint32_t result = log_volume;
  for (int attempt = 0; attempt < kDependentVolumeAttempts; ++attempt) {
    const uint32_t candidate = draw_volume();
    const VolumeDescription& data = volumes_[candidate].description;
    if (candidate == log_volume || data.group != log.group) continue;
    result = candidate;
    if (data.host.empty() || data.host != log.host) break;
  }
  return result;
}

}  // namespace tools
