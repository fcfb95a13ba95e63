// Limits the load that the verifications of all streams together put on a host's storage.
#pragma once

#include "io/execution/runtime.h"

namespace tidemark::splitter {

// The limits are for the host, because its volumes may share a disk. Clients that keep the disk busy slow the reads
// down, which lengthens the pauses. Use it on the runtime's thread only.
class VerificationPacer {
 public:
  VerificationPacer(Runtime& runtime, uint64_t background_bytes_per_second)
      : runtime_(runtime), background_bytes_per_second_(background_bytes_per_second) {}

  // Runs `read` after the previous read, and after a pause that is as long as that one took.
  template <typename T>
  Task<T> run_read(Task<T> read) {
    const uint64_t read_number = co_await begin_read();
    const ScopeExit finish([this, read_number] { end_read(read_number); });
    co_return co_await std::move(read);
  }

  // Waits until a slice of `bytes`, whose read took `read_time`, is within the limits of the background verification.
  Task<> pause_after_background_slice(uint64_t bytes, Duration read_time);

 private:
  Task<uint64_t> begin_read();
  void end_read(uint64_t read_number);

  Runtime& runtime_;
  uint64_t background_bytes_per_second_;
  Semaphore queue_mutex_;
  uint64_t read_count_ = 0;
  std::optional<MonotonicTime> read_start_time_;  // Of the last read, until it ends.
  Signal read_ended_;
  MonotonicTime next_read_time_ = MonotonicTime::min();
  MonotonicTime next_background_time_ = MonotonicTime::min();
};

}  // namespace tidemark::splitter
