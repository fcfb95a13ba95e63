// The data of a volume's deferred writes, in a ring in shared memory, from which a start after a crash of the process
// applies them. docs/internals/splitter.md specifies the format.
#pragma once

#include "base/units.h"
#include "io/file_system.h"
#include "splitter/write_path/local_write.h"

namespace tidemark::splitter {

// Calls cost no system call.
class DeferredWriteLog {
 public:
  static constexpr uint64_t kFileBytes = 8 * kMebibyte;

  explicit DeferredWriteLog(std::unique_ptr<VolatileFile> file);

  // Returns the writes in their order, or nullopt unless the file holds an intact log with `id`.
  std::optional<std::vector<LocalWrite>> list_writes(uint64_t id) const;

  // Discards every write.
  void reset(uint64_t id);
  bool has_room(uint64_t length) const;
  // Requires `write.data_checksum`.
  void append_write(const LocalWrite& write);
  void discard_writes(std::span<const LocalWrite> oldest_writes);

 private:
  // Positions count the bytes that were ever appended.
  struct Header {
    uint64_t id = 0;
    uint64_t begin_position = 0;
    uint64_t end_position = 0;
  };
  // Its data follows.
  struct Entry {
    Extent extent;
    uint64_t checksum = 0;
  };
  static constexpr uint64_t kRingBytes = kFileBytes - sizeof(Header);

  uint32_t compute_entry_checksum(uint64_t position, const LocalWrite& write) const;
  void read_ring(uint64_t position, MutableByteSpan destination) const;
  void write_ring(uint64_t position, ByteSpan source);

  std::unique_ptr<VolatileFile> file_;
  Header header_;
};

}  // namespace tidemark::splitter
