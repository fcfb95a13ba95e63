// Chooses what to read and write. Pure computation: no I/O and no clock.
#pragma once

#include <optional>
#include <random>
#include <vector>

#include "common/random.h"
#include "common/volume_list.h"
#include "load/operation.h"
#include "load/options.h"

namespace tools {

struct AssignedVolume {
  VolumeDescription description;
  uint32_t history_index = 0;
  double share = 0;  // Of all scheduled operations, over all workers.
};

// Gives the volumes zipf shares in a seeded order, and splits them into sets with similar total shares.
std::vector<std::vector<AssignedVolume>> partition_volumes(const std::vector<VolumeDescription>& volumes,
                                                           const LoadOptions& options);

// Draws zipf-distributed block numbers by inverting the continuous approximation of the distribution. The popular
// blocks are scattered over the whole range.
class BlockSampler {
 public:
  BlockSampler(uint64_t block_count, double skew);
  uint64_t draw_block(Random& random) const;

 private:
  uint64_t block_count_;
  uint64_t stride_;  // Coprime with block_count_, so multiplying by it permutes the blocks.
  double inverse_exponent_;
  double integral_begin_;
  double integral_length_;
};

// The operations of one worker. Log writes cycle through the first sixteenth of a volume; other operations address
// the whole volume.
class Workload {
 public:
  Workload(const LoadOptions& options, const std::vector<AssignedVolume>& volumes,
           const std::vector<uint64_t>& size_bytes, uint64_t seed);

  uint32_t draw_volume() { return volume_distribution_(random_); }

  // Returns nothing once a fill has covered `volume`.
  std::optional<Operation> create_operation(uint32_t volume, int64_t scheduled_ns);

  // The data write that follows `log_write`, on another host of the same group where this worker has one.
  Operation create_dependent_write(const Operation& log_write, int64_t scheduled_ns);

  // Exponentially distributed, with mean 1.
  double draw_interarrival_factor();

 private:
  struct VolumeState {
    uint64_t size_bytes;
    BlockSampler blocks;
    uint64_t sequential_offset = 0;  // Of the next log write or fill write.
  };

  OperationKind draw_kind();
  uint32_t draw_length() { return options_.write_sizes[size_distribution_(random_)].bytes; }
  uint64_t draw_offset(uint32_t volume, uint32_t length);
  // Moves an operation back if it would leave the working set.
  uint64_t get_volume_offset(uint64_t packed_offset, uint32_t length) const;
  uint32_t draw_dependent_volume(uint32_t log_volume);

  const LoadOptions& options_;
  const std::vector<AssignedVolume>& volumes_;
  Random random_;
  uint32_t block_bytes_;
  std::vector<VolumeState> states_;
  std::discrete_distribution<uint32_t> volume_distribution_;
  std::discrete_distribution<uint32_t> size_distribution_;
};

}  // namespace tools
