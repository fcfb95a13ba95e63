#include "nbd/receive_buffer.h"

#include "base/units.h"

namespace tidemark::nbd {
namespace {

constexpr size_t kChunkBytes = 256 * kKibibyte;
// With less space, a typical write would take two reads and a copy.
constexpr size_t kMinimumReadAheadBytes = 9 * kKibibyte;

// 10,000 payloads and 40 MB per second. At a lower rate, a reader would wake for nearly every request.
constexpr Duration kRatePeriod = 20ms;
constexpr uint64_t kBusySliceCount = 200;
constexpr uint64_t kBusySliceBytes = 800'000;
// With fewer, requests do not queue in the socket, and a further thread would only add to their latency.
constexpr uint64_t kBusySlicesPerRead = 6;
// Without such a queue or a saturated event loop, a reader needs this many times those rates.
constexpr uint64_t kUnsaturatedRateFactor = 7;

}  // namespace

Task<Status> ReceiveBuffer::fill(size_t byte_count) {
  if (start_reader_ && !reader_) start_reader_if_busy();
  while (reader_ && get_available_bytes() < byte_count) {
    if (reader_bytes_.is_empty()) reader_bytes_ = co_await reader_->take_bytes();
    if (reader_bytes_.is_empty()) {
      reader_.reset();
      reader_slot_ = {};
    } else {
      append_reader_bytes(byte_count);
    }
  }
  if (reader_) co_return {};

  // Reusing the space of consumed headers keeps a few small slices from retaining many chunks.
  if (begin_ == end_) begin_ = end_ = shared_end_;
  if (chunk_.size() - begin_ < std::max(byte_count, kMinimumReadAheadBytes)) {
    move_to_new_chunk(std::max(byte_count, kChunkBytes));
  }
  while (get_available_bytes() < byte_count) {
    CO_ASSIGN_OR_RETURN(const size_t read_bytes, co_await stream_.read_some(chunk_.get_span().subspan(end_)));
    end_ += read_bytes;
    ++period_read_count_;
  }
  co_return {};
}

void ReceiveBuffer::start_reader_if_busy() {
  if (const MonotonicTime now = runtime_.get_monotonic_time(); now >= period_end_time_) {
    period_end_time_ = now + kRatePeriod;
    period_read_count_ = period_slice_count_ = period_slice_bytes_ = 0;
  }
  if (period_slice_count_ < kBusySliceCount || period_slice_bytes_ < kBusySliceBytes) return;
  const bool are_requests_queued = period_slice_count_ >= period_read_count_ * kBusySlicesPerRead;
  const uint64_t factor = are_requests_queued && runtime_.is_saturated() ? 1 : kUnsaturatedRateFactor;
  if (period_slice_count_ < factor * kBusySliceCount || period_slice_bytes_ < factor * kBusySliceBytes) return;
  period_read_count_ = period_slice_count_ = period_slice_bytes_ = 0;
  std::optional<Semaphore::Reservation> slot = reader_slots_.try_acquire();
  if (!slot) return;
  reader_ = start_reader_({.period = kRatePeriod, .minimum_bytes = factor * kBusySliceBytes / 2});
  if (reader_) reader_slot_ = std::move(*slot);
}

void ReceiveBuffer::append_reader_bytes(size_t item_bytes) {
  if (begin_ == end_) {
    chunk_ = reader_bytes_.chunk;
    shared_end_ = begin_ = end_ = reader_bytes_.begin;
  }
  if (chunk_.data() == reader_bytes_.chunk.data()) {
    TIDEMARK_CHECK(end_ == reader_bytes_.begin, "end={} reader_begin={}", end_, reader_bytes_.begin);
    end_ = std::exchange(reader_bytes_, {}).end;
    return;
  }
  // The reader has left chunk_, or never had it, so its unused end is writable.
  if (chunk_.size() - begin_ < item_bytes) move_to_new_chunk(item_bytes);
  const size_t copied_bytes = std::min(item_bytes - get_available_bytes(), reader_bytes_.end - reader_bytes_.begin);
  std::copy_n(reader_bytes_.chunk.data() + reader_bytes_.begin, copied_bytes, chunk_.data() + end_);
  reader_bytes_.begin += copied_bytes;
  end_ += copied_bytes;
}

void ReceiveBuffer::move_to_new_chunk(size_t chunk_bytes) {
  Buffer chunk = Buffer::allocate(chunk_bytes);
  const size_t available_bytes = get_available_bytes();
  copy_to(chunk.get_span().first(available_bytes));
  chunk_ = std::move(chunk);
  shared_end_ = begin_ = 0;
  end_ = available_bytes;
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
  // The few payloads of a short connection would retain a whole chunk.
  if (total_slice_bytes_ += byte_count; total_slice_bytes_ < kChunkBytes) {
    slice = Buffer::copy_from(slice.get_span());
  } else {
    shared_end_ = begin_;
  }
  ++period_slice_count_;
  period_slice_bytes_ += byte_count;
  return slice;
}

}  // namespace tidemark::nbd
