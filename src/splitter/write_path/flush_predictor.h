// Recognizes a client that flushes after a constant number of writes, as a database does on its log.
#pragma once

#include <cstdint>
#include <utility>

namespace tidemark::splitter {

// A wrong prediction costs one sync, and the next one needs kRequiredRepeatCount equal intervals again.
class FlushPredictor {
 public:
  // Returns whether a flush will probably follow this write.
  bool record_write() { return ++write_count_ == previous_write_count_ && repeat_count_ >= kRequiredRepeatCount; }

  void record_flush() {
    if (write_count_ == 0) return;
    repeat_count_ = write_count_ == previous_write_count_ ? repeat_count_ + 1 : 0;
    previous_write_count_ = std::exchange(write_count_, 0);
  }

 private:
  static constexpr uint64_t kRequiredRepeatCount = 3;

  uint64_t write_count_ = 0;  // Since the last flush.
  uint64_t previous_write_count_ = 0;
  uint64_t repeat_count_ = 0;
};

}  // namespace tidemark::splitter
