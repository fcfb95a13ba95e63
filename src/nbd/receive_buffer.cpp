#include "nbd/receive_buffer.h"

#include "base/units.h"

namespace tidemark::nbd {
namespace {

constexpr size_t kChunkBytes = 256 * kKibibyte;
// With less space, a typical write would take two reads and a copy.
constexpr size_t kMinimumReadAheadBytes = 9 * kKibibyte;

}  // namespace

Task<Status> ReceiveBuffer::fill(size_t byte_count) {
  // Reusing the space of consumed headers keeps a few small slices from retaining many chunks.
  if (begin_ == end_) begin_ = end_ = shared_end_;
  if (chunk_.size() - begin_ < std::max(byte_count, kMinimumReadAheadBytes)) {
    Buffer chunk = Buffer::allocate(std::max(byte_count, kChunkBytes));
    const size_t available_bytes = get_available_bytes();
    copy_to(chunk.get_span().first(available_bytes));
    chunk_ = std::move(chunk);
    shared_end_ = begin_ = 0;
    end_ = available_bytes;
  }
  while (get_available_bytes() < byte_count) {
    CO_ASSIGN_OR_RETURN(const size_t read_bytes, co_await stream_.read_some(chunk_.get_span().subspan(end_)));
    end_ += read_bytes;
  }
  co_return {};
}

Task<Status> ReceiveBuffer::discard(size_t byte_count) {
  while (byte_count > 0) {
    CO_RETURN_IF_ERROR(co_await fill(1));
    const size_t dropped_bytes = std::min(byte_count, get_available_bytes());
    begin_ += dropped_bytes;
    byte_count -= dropped_bytes;
  }
  co_return {};
}

void ReceiveBuffer::copy_to(MutableByteSpan destination) {
  std::ranges::copy(chunk_.get_span().subspan(begin_, destination.size()), destination.begin());
  begin_ += destination.size();
}

Buffer ReceiveBuffer::take_slice(size_t byte_count) {
  Buffer slice = chunk_.get_slice(begin_, byte_count);
  begin_ += byte_count;
  shared_end_ = begin_;
  return slice;
}

}  // namespace tidemark::nbd
