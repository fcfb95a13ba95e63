#include "splitter/write_path/deferred_write_log.h"

#include "base/object_bytes.h"

namespace tidemark::splitter {

DeferredWriteLog::DeferredWriteLog(std::unique_ptr<VolatileFile> file) : file_(std::move(file)) {
  file_->read(0, get_mutable_object_bytes(header_));
}

std::optional<std::vector<LocalWrite>> DeferredWriteLog::list_writes(uint64_t id) const {
  if (header_.id != id || header_.end_position - header_.begin_position > kRingBytes) return std::nullopt;
  std::vector<LocalWrite> writes;
  for (uint64_t position = header_.begin_position; position < header_.end_position;) {
    LocalWrite& write = writes.emplace_back();
    read_ring(position, get_mutable_object_bytes(write.extent));
    position += sizeof(Extent);
    const uint64_t length = write.extent.length;
    if (length == 0 || length > kRingBytes || position + length > header_.end_position) return std::nullopt;
    write.data = Buffer::allocate(length);
    read_ring(position, write.data.get_span());
    position += length;
  }
  return writes;
}

void DeferredWriteLog::reset(uint64_t id) {
  header_ = {.id = id};
  file_->write(0, get_object_bytes(header_));
}

bool DeferredWriteLog::has_room(uint64_t length) const {
  return header_.end_position - header_.begin_position + sizeof(Extent) + length <= kRingBytes;
}

void DeferredWriteLog::append_write(const LocalWrite& write) {
  write_ring(header_.end_position, get_object_bytes(write.extent));
  write_ring(header_.end_position + sizeof(Extent), write.data.get_span());
  header_.end_position += sizeof(Extent) + write.extent.length;
  file_->write(offsetof(Header, end_position), get_object_bytes(header_.end_position));
}

void DeferredWriteLog::discard_writes(uint64_t position) {
  header_.begin_position = position;
  file_->write(offsetof(Header, begin_position), get_object_bytes(position));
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
