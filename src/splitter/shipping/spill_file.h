// Disk space for the batches that wait behind a slow or cut link, so that a full buffer need not cause a gap.
#pragma once

#include "base/extent_set.h"
#include "io/runtime.h"

namespace tidemark::splitter {

// The file is unlinked and never synced: after a crash, the marked regions are compared instead. Use it on the
// runtime's thread only. It must outlive its allocations.
class SpillFile {
 public:
  // Stored bytes. Destruction frees their space.
  class Allocation {
   public:
    Allocation(SpillFile& owner, ExtentSet extents) : owner_(owner), extents_(std::move(extents)) {}
    Allocation(const Allocation&) = delete;
    ~Allocation() { owner_.free_extents_.add(extents_); }

   private:
    friend class SpillFile;

    SpillFile& owner_;
    ExtentSet extents_;
    uint64_t size_bytes_ = 0;
    uint32_t checksum_ = 0;
  };
  using AllocationPointer = std::shared_ptr<Allocation>;

  SpillFile(Runtime& runtime, std::string directory, uint64_t capacity_bytes);

  // False for a while after an I/O error.
  bool has_room(uint64_t size_bytes) const;
  // Requires has_room, and must be awaited at once.
  Task<Result<AllocationPointer>> store(BufferChain bytes);
  // Returns the stored bytes, or kCorruption, and deallocates them on the disk. Each allocation can be taken once.
  Task<Result<Buffer>> take(AllocationPointer allocation);

 private:
  Task<Status> open_file();
  Task<Result<AllocationPointer>> write_allocation(AllocationPointer allocation, BufferChain bytes);
  Task<Result<Buffer>> read_allocation(AllocationPointer allocation);
  std::unexpected<Error> note_failure(Error error);

  Runtime& runtime_;
  std::string directory_;
  std::shared_ptr<File> file_;
  Semaphore open_mutex_;
  ExtentSet free_extents_;
  MonotonicTime next_attempt_time_ = MonotonicTime::min();
  TaskScope tasks_;  // They keep an allocation until its job has ended, also if the caller is cancelled.
};

}  // namespace tidemark::splitter
