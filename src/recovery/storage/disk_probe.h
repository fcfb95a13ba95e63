// Shows that the disk of an appliance's copies completes writes and reads, also while no stream uses it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/task_scope.h"
#include "io/execution/runtime.h"
#include "io/files/file_system.h"

namespace tidemark {

// A disk has failed when a write has not succeeded after this long.
inline constexpr Duration kDiskWriteTimeout = 5s;

// Overwrites, syncs and reads one block of a file periodically.
class DiskProbe {
 public:
  // The first attempt counts from here, because a failed disk can also prevent the call of `start`.
  explicit DiskProbe(Runtime& runtime) : runtime_(runtime), attempt_time_(runtime.get_monotonic_time()) {}

  // The file is created in `directory`, which must exist.
  void start(const std::string& directory);
  // Fails once writes have hung or failed for kDiskWriteTimeout, or a read has hung that long: trimming and failover
  // need reads. A full disk does not count.
  Status check_writable() const;
  // The time since the last successful write, or else since the construction.
  Duration get_write_age() const { return runtime_.get_monotonic_time() - success_time_; }
  // Returns whether a write that starts after this call succeeds within kDiskWriteTimeout.
  Task<bool> confirm_writable();
  // Fails if a write that starts after this call fails, or if the directory is gone. A write that does not end within
  // kDiskWriteTimeout is left to check_writable.
  Task<Status> test_disk();

 private:
  // Returns the number of the attempt that it starts.
  uint64_t request_attempt();
  Task<> write_periodically(std::string path);
  Task<> read_block(std::shared_ptr<File> file);

  Runtime& runtime_;
  std::string directory_;
  std::optional<MonotonicTime> attempt_time_;     // Of the first attempt since the last success.
  std::string last_error_;                        // Of an attempt since then.
  std::optional<MonotonicTime> read_start_time_;  // Set while a read runs.
  MonotonicTime success_time_ = runtime_.get_monotonic_time();
  uint64_t attempt_count_ = 0;
  uint64_t requested_attempt_ = 0;
  uint64_t finished_attempt_ = 0;
  uint64_t successful_attempt_ = 0;
  Signal write_requested_;
  Signal write_finished_;
  TaskScope tasks_;
};

}  // namespace tidemark
