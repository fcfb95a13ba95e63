#include "splitter/write_path/deferred_writes.h"

#include "base/check.h"

namespace tidemark::splitter {
namespace {

// Copying more would hold up the event loop, and gain little against the time of the write itself.
constexpr uint64_t kMaximumWriteBytes = 256 * kKibibyte;
// Bounds the rate of the state file's syncs, unless a request waits.
constexpr Duration kBatchInterval = 5ms;
// A write that finds the log full waits for one job.
constexpr ptrdiff_t kMaximumJobWriteCount = 64;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

void DeferredWrites::enable(DeferredWriteLog log, std::function<Task<Status>()> persist_marks,
                            BatchWriter write_batch) {
  persist_marks_ = std::move(persist_marks);
  log_ = std::move(log);
  write_batch_ = std::move(write_batch);
}

bool DeferredWrites::is_eligible(const LocalWrite& write) const {
  return log_ && status_ && !write.is_zeros() && write.extent.length <= kMaximumWriteBytes;
}

bool DeferredWrites::lacks_room(const LocalWrite& write) const {
  return is_eligible(write) && !log_.value().has_room(write.extent.length);
}

void DeferredWrites::add_write(LocalWrite write) {
  TIDEMARK_CHECK(can_add_write(write), "the write at offset={} cannot be deferred", write.extent.offset);
  TIDEMARK_PROBE("splitter_write_deferred");
  log_.value().append_write(write);
  queued_extents_.add(write.extent);
  writes_.push_back(std::move(write));
  if (tasks_.is_empty()) tasks_.spawn(apply_in_background());
}

Task<Status> DeferredWrites::apply_writes() {
  if (is_empty()) co_return Status();
  co_return co_await (queued_extents_.is_empty() ? rounds_.wait_for_started_round() : rounds_.run_round());
}

Task<> DeferredWrites::stop() {
  tasks_.cancel_all();
  std::ignore = co_await rounds_.wait_for_started_round();
}

Task<Status> DeferredWrites::apply_batch() {
  if (is_empty()) co_return Status();
  ptrdiff_t remaining_count = std::ssize(writes_);
  batch_extents_ = std::exchange(queued_extents_, {});
  Status status = co_await persist_marks_();
  while (status && remaining_count > 0) {
    const ptrdiff_t count = std::min(remaining_count, kMaximumJobWriteCount);
    status = co_await write_batch_({writes_.begin(), writes_.begin() + count});
    if (!status) break;
    log_.value().discard_writes(std::span(writes_).first(count));
    writes_.erase(writes_.begin(), writes_.begin() + count);
    remaining_count -= count;
    room_freed_.notify_all();
  }
  if (!status) {
    queued_extents_.add(batch_extents_);
    room_freed_.notify_all();
  }
  status_ = std::move(status);
  batch_extents_ = {};
  co_return status_;
}

Task<> DeferredWrites::apply_in_background() {
  for (Duration delay = kBatchInterval; !is_empty();) {
    co_await sleep_for(runtime_, delay);
    const MonotonicTime next_time = runtime_.get_monotonic_time() + kBatchInterval;
    const Status status = co_await apply_writes();
    delay = status ? std::max(next_time - runtime_.get_monotonic_time(), 0us) : kRetryDelay;
  }
}

}  // namespace tidemark::splitter
