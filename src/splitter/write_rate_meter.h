// Detects when a host's write rate approaches what the runtime's thread can write to the volumes by itself.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidemark::splitter {

class WriteRateMeter {
 public:
  // Counts a write, and returns whether the current or the previous period had a high rate.
  bool count_write(uint64_t length, MonotonicTime now) {
    if (now >= period_end_time_) {
      was_high_ = write_count_ >= kHighWriteCount && now < period_end_time_ + kPeriod;
      write_count_ = 0;
      period_end_time_ = now + kPeriod;
    }
    if (length >= kMinimumCountedBytes) ++write_count_;
    return was_high_ || write_count_ >= kHighWriteCount;
  }

 private:
  static constexpr Duration kPeriod = 10ms;
  static constexpr uint32_t kHighWriteCount = 400;
  // A smaller write costs less than handing it to another thread.
  static constexpr uint64_t kMinimumCountedBytes = 4096;

  MonotonicTime period_end_time_ = MonotonicTime::min();
  uint32_t write_count_ = 0;
  bool was_high_ = false;
};

}  // namespace tidemark::splitter
