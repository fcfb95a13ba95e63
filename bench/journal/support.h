// Timing, resource counters and workload generation for the journal benchmarks.
#pragma once

#include <chrono>
#include <cstdlib>
#include <random>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/batch.h"

namespace tidemark::bench {

// Returns the value of `result`, or prints its error and exits.
template <typename T>
T unwrap_result(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "error: {}\n", result.error().message);
    std::exit(EXIT_FAILURE);
  }
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// Returns a field of /proc/self/io.
uint64_t read_io_counter(const std::string& name);

// Counters of this process since construction.
class Stopwatch {
 public:
  Stopwatch();
  double get_wall_seconds() const;
  double get_cpu_seconds() const;
  uint64_t get_disk_read_bytes() const;
  uint64_t get_disk_written_bytes() const;

 private:
  std::chrono::steady_clock::time_point start_time_;
  double start_cpu_seconds_;
  uint64_t start_read_bytes_;
  uint64_t start_written_bytes_;
};

// Syncs the files below `directory` and evicts them from the page cache.
void evict_page_cache(const std::string& directory);

// Numbers writes and collects them into the batches of one stream.
class BatchSource {
 public:
  explicit BatchSource(Codec codec) : codec_(codec) {}

  static Batch make_first_batch();
  void add_write(VolumeId volume_id, uint64_t offset, const Buffer& data);
  size_t get_pending_bytes() const { return builder_.get_encoded_bytes(); }
  Batch take_batch();
  Gsn get_last_gsn() const { return {1, last_index_}; }

 private:
  const Codec codec_;
  BatchBuilder builder_;
  uint64_t last_sequence_ = 0;
  uint64_t last_index_ = 0;
};

// Random blocks with zeros in `compressible_fraction` of every 512 bytes.
class BlockGenerator {
 public:
  BlockGenerator(uint64_t block_bytes, double compressible_fraction);
  // The content is a function of `number` only.
  Buffer get_block(uint64_t number) const;

 private:
  const uint64_t block_bytes_;

  Buffer pool_;
};

// A well-mixed function of `value`.
uint64_t mix_bits(uint64_t value);
// Maps `random_bits` to a block with a Zipf distribution of exponent 1, and scatters the ranks over the blocks.
uint64_t choose_zipf_block(uint64_t random_bits, uint64_t block_count);

}  // namespace tidemark::bench
