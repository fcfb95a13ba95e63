#include "recovery/backfill/backfill_scheduler.h"

namespace tidemark {
namespace {

// Of the appended bytes, for all transfers together.
constexpr double kGuaranteedBackfillShare = 0.2;

}  // namespace

BackfillScheduler::QueueEntry::QueueEntry(BackfillScheduler& scheduler, BackfillPriority priority, std::string holder)
    : scheduler_(scheduler), position_(scheduler.queue_.emplace(priority, std::move(holder))) {}

BackfillScheduler::QueueEntry::~QueueEntry() {
  scheduler_.queue_.erase(position_);
  scheduler_.advanced_.notify_all();
}

bool BackfillScheduler::QueueEntry::may_begin() const {
  size_t predecessor_count = 0;
  bool is_holder_busy = false;
  for (auto entry = scheduler_.queue_.begin(); entry != position_; ++entry) {
    is_holder_busy |= entry->second == position_->second;
    if (++predecessor_count >= kConcurrentTransferCount && is_holder_busy) return false;
  }
  return true;
}

uint64_t BackfillScheduler::Share::get_guaranteed_bytes_per_second(double appended_bytes_per_second) const {
  return static_cast<uint64_t>(appended_bytes_per_second * kGuaranteedBackfillShare) / scheduler_.share_count_;
}

}  // namespace tidemark
