// Buffered reading that hands out payloads without copying them.
#pragma once

#include <functional>

#include "io/execution/runtime.h"
#include "io/network/byte_stream.h"
#include "io/network/socket_reader.h"

namespace tidemark::nbd {

using SocketReaderFactory = std::function<std::unique_ptr<SocketReader>(SocketReader::Threshold)>;

// Reads ahead into a chunk, and moves to a new chunk when the next item does not fit. While payloads arrive at a high
// rate, a SocketReader does the reading; journal/host-threads.md has the measurements.
class ReceiveBuffer {
 public:
  // `start_reader` is null if only `stream` can read the bytes, as with TLS. A reader holds one unit of
  // `reader_slots`; while none is available or `start_reader` returns nullptr, `stream` does the reading.
  ReceiveBuffer(Runtime& runtime, ByteStream& stream, SocketReaderFactory start_reader, Semaphore& reader_slots)
      : runtime_(runtime), stream_(stream), start_reader_(std::move(start_reader)), reader_slots_(reader_slots) {}

  size_t get_available_bytes() const { return end_ - begin_; }
  // Null unless a reader is in use.
  SocketReader* get_reader() const { return reader_.get(); }
  // Reads until `byte_count` contiguous bytes are available.
  Task<Status> fill(size_t byte_count);
  // Reads and drops `byte_count` bytes, in constant memory.
  Task<Status> discard(size_t byte_count);

  // These require the bytes to be available.
  void copy_to(MutableByteSpan destination);
  Buffer take_slice(size_t byte_count);

 private:
  void start_reader_if_busy();
  // Moves bytes from reader_bytes_ to the available ones, without copying unless the next item spans two chunks.
  void append_reader_bytes(size_t item_bytes);
  void move_to_new_chunk(size_t chunk_bytes);

  Runtime& runtime_;
  ByteStream& stream_;
  Buffer chunk_;
  // shared_end_ <= begin_ <= end_. Slices may refer to the bytes before shared_end_.
  size_t shared_end_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  uint64_t total_slice_bytes_ = 0;

  SocketReaderFactory start_reader_;
  Semaphore& reader_slots_;
  Semaphore::Reservation reader_slot_;
  std::unique_ptr<SocketReader> reader_;
  ReceivedBytes reader_bytes_;  // They follow the available bytes.
  MonotonicTime period_end_time_;
  uint64_t period_slice_count_ = 0;
  uint64_t period_read_count_ = 0;
  uint64_t period_slice_bytes_ = 0;
};

}  // namespace tidemark::nbd
