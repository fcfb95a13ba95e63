// The extents whose content the recovery site may lack, in a ring in shared memory. After a crash of the process, the
// page cache still has every other write, so only these need a comparison.
#pragma once

#include "base/extent_set.h"
#include "io/files/file_system.h"

namespace tidemark::splitter {

// Calls cost no system call, and do nothing until `restart`.
class UncommittedExtents {
 public:
  static constexpr uint64_t kEntryCount = 65536;
  static constexpr uint64_t kFileBytes = (kEntryCount + 1) * sizeof(Extent);

  struct Position {
    uint64_t run_id = 0;  // Random, so that a position applies only to the ring that issued it.
    uint64_t sequence = 0;
  };

  void open(std::unique_ptr<VolatileFile> file) {
    file_ = std::move(file);
    position_ = {};
  }
  // Returns the extents that were appended from `first` on, or nullopt if the ring no longer has all of them.
  std::optional<ExtentSet> list_extents(Position first) const;

  // Discards every entry.
  void restart(uint64_t run_id);
  void append_extent(Extent extent);
  Position get_position() const { return position_; }

 private:
  std::unique_ptr<VolatileFile> file_;
  Position position_;
};

}  // namespace tidemark::splitter
