#include "splitter/write_path/deferred_write_log.h"

#include "base/checksum.h"
#include "base/object_bytes.h"

namespace tidemark::splitter {
namespace {

// Positions count the bytes that were ever appended.
struct LogHeader {
  uint64_t log_id = 0;
  uint64_t begin_position = 0;
  uint64_t end_position = 0;
};

// Its data follows.
struct LogEntry {
  Extent extent;
  uint64_t checksum = 0;
};

constexpr uint64_t kRingBytes = kDeferredWriteLogBytes - sizeof(LogHeader);

void read_ring(VolatileFile& file, uint64_t position, MutableByteSpan destination) {
  const uint64_t first_bytes = std::min(destination.size(), kRingBytes - (position % kRingBytes));
  file.read(sizeof(LogHeader) + (position % kRingBytes), destination.first(first_bytes));
  file.read(sizeof(LogHeader), destination.subspan(first_bytes));
}

}  // namespace

std::optional<std::vector<LocalWrite>> list_deferred_writes(VolatileFile& file, uint64_t log_id) {
  LogHeader header;
  file.read(0, get_mutable_object_bytes(header));
  if (header.log_id != log_id || header.end_position - header.begin_position > kRingBytes) return std::nullopt;
  std::vector<LocalWrite> writes;
  for (uint64_t position = header.begin_position; position < header.end_position;) {
    LogEntry entry;
    read_ring(file, position, get_mutable_object_bytes(entry));
    if (entry.extent.length == 0 || entry.extent.length > kRingBytes) return std::nullopt;
    LocalWrite& write = writes.emplace_back(entry.extent, Buffer::allocate(entry.extent.length));
    read_ring(file, position + sizeof(entry), write.data.get_span());
    write.data_checksum = compute_crc32c(write.data.get_span());
    const std::array fields{log_id, position, entry.extent.offset, entry.extent.length};
    if (entry.checksum != compute_crc32c(get_object_bytes(fields), write.data_checksum)) return std::nullopt;
    position += sizeof(entry) + entry.extent.length;
  }
  return writes;
}

void discard_deferred_writes(VolatileFile& file) {
  const LogHeader header;
  file.write(0, get_object_bytes(header));
}

}  // namespace tidemark::splitter
