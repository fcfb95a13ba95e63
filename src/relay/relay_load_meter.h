// The load of a source appliance, by which hosts choose their relays. It does no I/O.
#pragma once

#include "base/time.h"
#include "base/units.h"

namespace tidemark {

class RelayLoadMeter {
 public:
  explicit RelayLoadMeter(MonotonicTime start_time) : sample_time_(start_time) {}

  // Takes the totals since the start, and returns bytes per second.
  uint64_t measure_load(uint64_t forwarded_bytes, uint64_t grant_count, MonotonicTime now) {
    if (now < sample_time_ + kMinimumSampleInterval) return bytes_per_second_;
    const uint64_t total_bytes = forwarded_bytes + grant_count * kBytesPerGrant;
    bytes_per_second_ =
        static_cast<uint64_t>(static_cast<double>(total_bytes - sample_bytes_) / to_seconds(now - sample_time_));
    sample_bytes_ = total_bytes;
    sample_time_ = now;
    return bytes_per_second_;
  }

 private:
  static constexpr Duration kMinimumSampleInterval = 500ms;
  // Grants count as load, so that the hosts of other groups spare a busy sequencer.
  static constexpr uint64_t kBytesPerGrant = 2 * kKibibyte;

  MonotonicTime sample_time_;
  uint64_t sample_bytes_ = 0;
  uint64_t bytes_per_second_ = 0;
};

}  // namespace tidemark
