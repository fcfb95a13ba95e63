#include "splitter/write_path/deferred_write_log.h"

#include "base/checksum.h"
#include "base/object_bytes.h"

namespace tidemark::splitter {

DeferredWriteLog::DeferredWriteLog(std::unique_ptr<VolatileFile> file) : file_(std::move(file)) {
  file_->read(0, get_mutable_object_bytes(header_));
}

std::optional<std::vector<LocalWrite>> DeferredWriteLog::list_writes(uint64_t id) const {
  if (header_.id != id || header_.end_position - header_.begin_position > kRingBytes) return std::nullopt;
  std::vector<LocalWrite> writes;
  for (uint64_t position = header_.begin_position; position < header_.end_position;) {
    Entry entry;
    read_ring(position, get_mutable_object_bytes(entry));
    if (entry.extent.length == 0 || entry.extent.length > kRingBytes) return std::nullopt;
    LocalWrite& write = writes.emplace_back(entry.extent, Buffer::allocate(entry.extent.length));
    read_ring(position + sizeof(Entry), write.data.get_span());
    write.data_checksum = compute_crc32c(write.data.get_span());
    if (entry.checksum != compute_entry_checksum(position, write)) return std::nullopt;
    position += sizeof(Entry) + entry.extent.length;
  }
  return writes;
}

void DeferredWriteLog::reset(uint64_t id) {
  header_ = {.id = id};
  file_->write(0, get_object_bytes(header_));
}

bool DeferredWriteLog::has_room(uint64_t length) const {
  return header_.end_position - header_.begin_position + sizeof(Entry) + length <= kRingBytes;
}

void DeferredWriteLog::append_write(const LocalWrite& write) {
  const Entry entry{write.extent, compute_entry_checksum(header_.end_position, write)};
  write_ring(header_.end_position, get_object_bytes(entry));
  write_ring(header_.end_position + sizeof(Entry), write.data.get_span());
  header_.end_position += sizeof(Entry) + write.extent.length;
  file_->write(offsetof(Header, end_position), get_object_bytes(header_.end_position));
}

void DeferredWriteLog::discard_writes(std::span<const LocalWrite> oldest_writes) {
  for (const LocalWrite& write : oldest_writes) header_.begin_position += sizeof(Entry) + write.extent.length;
  file_->write(offsetof(Header, begin_position), get_object_bytes(header_.begin_position));
}

uint32_t DeferredWriteLog::compute_entry_checksum(uint64_t position, const LocalWrite& write) const {
  const std::array fields{header_.id, position, write.extent.offset, write.extent.length};
  return compute_crc32c(get_object_bytes(fields), write.data_checksum);
}

void DeferredWriteLog::read_ring(uint64_t position, MutableByteSpan destination) const {
  const uint64_t first_bytes = std::min(destination.size(), kRingBytes - (position % kRingBytes));
  file_->read(sizeof(Header) + (position % kRingBytes), destination.first(first_bytes));
  file_->read(sizeof(Header), destination.subspan(first_bytes));
}

void DeferredWriteLog::write_ring(uint64_t position, ByteSpan source) {
  const uint64_t first_bytes = std::min(source.size(), kRingBytes - (position % kRingBytes));
  file_->write(sizeof(Header) + (position % kRingBytes), source.first(first_bytes));
  if (first_bytes < source.size()) file_->write(sizeof(Header), source.subspan(first_bytes));
}

}  // namespace tidemark::splitter
