// Buffered reading that hands out payloads without copying them.
#pragma once

#include "io/byte_stream.h"

namespace tidemark::nbd {

// Reads ahead into a chunk, and moves to a new chunk when the next item does not fit.
class ReceiveBuffer {
 public:
  explicit ReceiveBuffer(ByteStream& stream) : stream_(stream) {}

  size_t get_available_bytes() const { return end_ - begin_; }
  // Reads until `byte_count` contiguous bytes are available.
  Task<Status> fill(size_t byte_count);
  // Reads and drops `byte_count` bytes, in constant memory.
  Task<Status> discard(size_t byte_count);

  // These require the bytes to be available.
  void copy_to(MutableByteSpan destination);
  Buffer take_slice(size_t byte_count);

 private:
  ByteStream& stream_;
  Buffer chunk_;
  // shared_end_ <= begin_ <= end_. Slices may refer to the bytes before shared_end_.
  size_t shared_end_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace tidemark::nbd
