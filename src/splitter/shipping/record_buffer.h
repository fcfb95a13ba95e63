// The accounting of the memory that holds a host's uncommitted records, and the policy at its limit.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tidemark::splitter {

// A record of any size is admitted while the buffer is not full, so usage can exceed the capacity by one record.
class RecordBuffer {
 public:
  // A share of the buffer that is returned on destruction.
  class Charge {
   public:
    explicit Charge(RecordBuffer& buffer) : buffer_(&buffer) {}
    Charge(Charge&& other) noexcept
        : buffer_(other.buffer_),
          bytes_(std::exchange(other.bytes_, 0)),
          in_flight_bytes_(std::exchange(other.in_flight_bytes_, 0)) {}
    ~Charge() {
      buffer_->in_flight_bytes_ -= in_flight_bytes_;
      shrink_to(0);
    }

    uint64_t get_bytes() const { return bytes_; }
    void add(uint64_t bytes) {
      bytes_ += bytes;
      buffer_->used_bytes_ += bytes;
    }
    void shrink_to(uint64_t bytes) {
      const uint64_t released_bytes = bytes_ - std::min(bytes, bytes_);
      bytes_ -= released_bytes;
      buffer_->used_bytes_ -= released_bytes;
    }
    void merge(Charge other) { bytes_ += std::exchange(other.bytes_, 0); }
    // Moves `bytes` of this charge to a new one.
    Charge split(uint64_t bytes) {
      Charge part(*buffer_);
      part.bytes_ = bytes;
      bytes_ -= bytes;
      return part;
    }
    // The charge is that of a batch that has been sent. Call it once.
    void mark_in_flight() {
      in_flight_bytes_ = bytes_;
      buffer_->in_flight_bytes_ += bytes_;
    }

   private:
    RecordBuffer* buffer_;
    uint64_t bytes_ = 0;
    uint64_t in_flight_bytes_ = 0;
  };

  explicit RecordBuffer(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  uint64_t get_used_bytes() const { return used_bytes_; }
  bool is_full() const { return used_bytes_ >= capacity_bytes_; }

  // These two maintain `volume_bytes`, the uncompressed size of one volume's buffered records.
  void add_volume_bytes(uint64_t& volume_bytes, uint64_t bytes) {
    if (volume_bytes == 0) ++active_volume_count_;
    volume_bytes += bytes;
  }
  void remove_volume_bytes(uint64_t& volume_bytes, uint64_t bytes) {
    volume_bytes -= bytes;
    if (volume_bytes == 0) --active_volume_count_;
  }

  // The last eighth is reserved for the volumes that buffer less than half of the mean.
  uint64_t get_drop_threshold_bytes() const { return capacity_bytes_ / 8 * 7; }
  bool should_drop(uint64_t volume_bytes) const {
    return is_full() ||
           (used_bytes_ >= get_drop_threshold_bytes() && 2 * volume_bytes * active_volume_count_ >= used_bytes_);
  }

  // Once a volume drops records, it continues while this holds. Otherwise a few records would be admitted after each
  // commit, and each of them would retain a receive buffer that is mostly dropped data.
  bool should_keep_dropping(uint64_t volume_bytes) const {
    return is_full() || (volume_bytes != 0 && used_bytes_ >= capacity_bytes_ / 4 * 3);
  }

  // The upper half absorbs the writes that arrive while the disk is busy.
  bool should_spill() const { return used_bytes_ >= capacity_bytes_ / 2; }
  bool is_spill_overdue() const { return used_bytes_ >= capacity_bytes_ / 16 * 11; }
  // A batch in flight cannot be spilled, and a stream's credit can exceed the buffer.
  bool is_in_flight_limit_reached() const { return in_flight_bytes_ >= capacity_bytes_ / 2; }

  // A resync uses the lower half. If other streams are stalled and hold more, a stream that buffers little proceeds.
  bool has_room_for_resync(uint64_t stream_bytes) const {
    return used_bytes_ < capacity_bytes_ / 2 ||
           (stream_bytes < capacity_bytes_ / 64 && used_bytes_ < capacity_bytes_ / 16 * 15);
  }
  // A resync into the spill must exceed the half that unspilled or unanswered batches may take.
  bool has_room_for_spilled_resync() const { return used_bytes_ < capacity_bytes_ / 16 * 11; }

 private:
  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  uint64_t in_flight_bytes_ = 0;
  uint64_t active_volume_count_ = 0;
};

}  // namespace tidemark::splitter
