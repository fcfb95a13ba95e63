// A file that keeps space for trimming and for failovers, since other programs can fill the disk.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "io/execution/runtime.h"
#include "io/files/file_system.h"

namespace tidemark {

// One half is for trimming, and the other for the batches of SpaceClass::kFence. One coroutine uses it at a time.
class ReserveFile {
 public:
  ReserveFile(Runtime& runtime, std::string directory) : runtime_(runtime), directory_(std::move(directory)) {}

  // Reads the size that an earlier process has left.
  Task<> load_size();
  // Determines the full size.
  void set_copy_count(uint64_t copy_count) { copy_count_ = std::max<uint64_t>(copy_count, 1); }
  // What the file has returned to the disk, or has yet to take. It is 0 until the file is created.
  uint64_t get_missing_bytes() const;
  // The part of that which is not for trimming.
  uint64_t get_missing_fence_bytes() const;
  // Whether the file and `available_bytes` together hold the batches of a failover of every copy.
  bool has_failover_space(uint64_t available_bytes) const;
  // Whether it still holds those batches with a step to spare, after one more step is freed.
  bool has_spare_step() const;

  Task<> fill_file(uint64_t available_bytes);
  Task<> free_trimming_space();
  // Frees one step, unless the disk has that much available.
  Task<> free_fence_space();

 private:
  uint64_t get_full_bytes() const;
  Task<> resize_file(uint64_t size_bytes);

  Runtime& runtime_;
  const std::string directory_;
  uint64_t copy_count_ = 1;
  std::optional<uint64_t> size_bytes_;  // nullopt if the file does not exist.
};

}  // namespace tidemark
