// The time of a volume's newest acknowledged write, in its state file. After an unplanned switchover, it shows whether
// the old site has kept writing, also if the splitter has crashed since.
//
// A write is acknowledged only if it was recorded at most kMaximumAge after a stored time, or after the sending of a
// committed batch. No switchover precedes the latter, so writes wait for the state file only while nothing commits.
#pragma once

#include "splitter/volume_state/volume_state_store.h"

namespace tidemark::splitter {

class WriteTimeRecord {
 public:
  static constexpr Duration kMaximumAge = 1s;

  WriteTimeRecord(Runtime& runtime, VolumeStateStore& store) : runtime_(runtime), store_(store) {}

  // Returns whether the write may be acknowledged. Otherwise call wait_for_store in the same turn, and try again.
  // `unfenced_time` is StreamWriter::get_unfenced_time.
  bool try_record_write(MonotonicTime record_time, MonotonicTime unfenced_time);
  // A failed store is logged, and fails no write.
  Task<> wait_for_store() { co_await store_finished_.wait(); }

 private:
  Task<> store_write_time();

  Runtime& runtime_;
  VolumeStateStore& store_;
  MonotonicTime write_time_ = MonotonicTime::min();   // Of the state in memory.
  MonotonicTime stored_time_ = MonotonicTime::min();  // Of the state file.
  bool is_storing_ = false;
  Signal store_finished_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
