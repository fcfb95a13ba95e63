// Whether a volume's page cache holds acknowledged writes that its storage lacks, in a file that outlasts the process.
#pragma once

#include <atomic>
#include <mutex>

#include "io/files/file_system.h"

namespace tidemark::splitter {

// The values are stored.
enum class CacheState : uint8_t { kClean = 0, kDirty = 1, kLost = 2 };

// Thread-safe. Without a file, it works in memory.
class CacheRecord {
 public:
  static constexpr uint64_t kFileBytes = 2;

  // Continues from the state in `file`, which may be null.
  void open(std::unique_ptr<VolatileFile> file);
  void close();
  CacheState get_state() const;

  void begin_write();
  void end_write();
  // Returns the number of writes so far, or nullopt while one is in progress.
  std::optional<uint64_t> get_idle_write_count() const;
  // `write_count` is get_idle_write_count from before the sync.
  void note_sync(std::optional<uint64_t> write_count);

  // A client was told of a write that only the cache may hold. It lasts until a sync or clear_loss.
  void note_cached_acknowledgement();
  bool has_cached_acknowledgement() const;

  // kLost lasts until clear_loss.
  void note_loss();
  void clear_loss();

 private:
  void set_state(CacheState state);

  mutable std::mutex mutex_;
  std::unique_ptr<VolatileFile> file_;
  CacheState state_ = CacheState::kClean;
  std::atomic<bool> has_cached_acknowledgement_ = false;  // Also read without the mutex.
  uint64_t begun_write_count_ = 0;
  uint64_t ended_write_count_ = 0;
};

}  // namespace tidemark::splitter
