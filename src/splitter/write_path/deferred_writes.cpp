#include "splitter/write_path/deferred_writes.h"

#include "base/check.h"

namespace tidemark::splitter {
namespace {

// Copying more would hold up the event loop, and gain little against the time of the write itself.
constexpr uint64_t kMaximumWriteBytes = 256 * kKibibyte;
// Bounds the rate of the state file's syncs, unless a request waits.
constexpr Duration kBatchInterval = 5ms;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

void DeferredWrites::enable(DeferredWriteLog log, BatchWriter write_batch) {
  log_ = std::move(log);
  write_batch_ = std::move(write_batch);
}

bool DeferredWrites::can_add_write(const LocalWrite& write) const {
  return log_ && status_ && !write.is_zeros() && write.extent.length <= kMaximumWriteBytes &&
         log_->has_room(write.extent.length);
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

Task<Status> DeferredWrites::apply_batch() {
  if (is_empty()) co_return Status();
  const auto write_count = std::ssize(writes_);
  const uint64_t end_position = log_.value().get_end_position();
  batch_extents_ = std::exchange(queued_extents_, {});
  status_ = co_await write_batch_(writes_);
  if (status_) {
    log_.value().discard_writes(end_position);
    writes_.erase(writes_.begin(), writes_.begin() + write_count);
  } else {
    queued_extents_.add(batch_extents_);
  }
  batch_extents_ = {};
  co_return status_;
}

Task<> DeferredWrites::apply_in_background() {
  while (!is_empty()) {
    co_await sleep_for(runtime_, status_ ? kBatchInterval : kRetryDelay);
    std::ignore = co_await apply_writes();
  }
}

}  // namespace tidemark::splitter
