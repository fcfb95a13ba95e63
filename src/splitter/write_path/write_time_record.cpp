#include "splitter/write_path/write_time_record.h"

#include <utility>

#include "base/log.h"

namespace tidemark::splitter {

bool WriteTimeRecord::try_record_write(MonotonicTime record_time, MonotonicTime unfenced_time) {
  if (!store_.get_state().group().is_paired()) return true;
  write_time_ = std::max(write_time_, record_time);
  const Duration write_age = runtime_.get_monotonic_time() - write_time_;
  store_.get_state().set_last_write_time_us(to_microseconds(runtime_.get_wall_time() - write_age));
  const MonotonicTime known_time = std::max(stored_time_, unfenced_time);
  // The store begins early, so that continuous writes do not wait for it.
  if (record_time > known_time + kMaximumAge / 2 && !std::exchange(is_storing_, true)) tasks_.spawn(store_write_time());
  return record_time <= std::max(stored_time_, unfenced_time) + kMaximumAge;
}

Task<> WriteTimeRecord::store_write_time() {
  const MonotonicTime write_time = write_time_;
  if (const Status status = co_await store_.persist_state(); !status)
    spdlog::warn("write_time_not_stored volume={} error={}", store_.get_state().volume_name(), status.error().message);
  stored_time_ = write_time;
  is_storing_ = false;
  store_finished_.notify_all();
}

}  // namespace tidemark::splitter
