// The interface to an ordered, reliable byte stream.
#pragma once

#include <span>

#include "base/buffer.h"
#include "base/result.h"
#include "base/task.h"

namespace tidemark {

// One read and one write may run at a time, on the thread of the stream's event loop. A cancelled read loses no bytes;
// after a cancelled write the stream is unusable.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  // Reads at least one byte into the non-empty `destination`. The end of the stream is kUnavailable.
  virtual Task<Result<size_t>> read_some(MutableByteSpan destination) = 0;
  // Writes the concatenation of `parts`, which must stay valid until the call ends.
  virtual Task<Status> write_all(std::span<const ByteSpan> parts) = 0;
  // Makes pending and later calls fail.
  virtual void shut_down() = 0;
};

inline Task<Status> read_exactly(ByteStream& stream, MutableByteSpan destination) {
  while (!destination.empty()) {
    CO_ASSIGN_OR_RETURN(const size_t byte_count, co_await stream.read_some(destination));
    destination = destination.subspan(byte_count);
  }
  co_return {};
}

inline Task<Status> write_bytes(ByteStream& stream, ByteSpan bytes) {
  co_return co_await stream.write_all({&bytes, 1});
}

}  // namespace tidemark
