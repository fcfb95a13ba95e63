#include "recovery/storage/trim_backlog.h"

#include <algorithm>

namespace tidemark {

uint64_t TrimBacklog::record_sample(MonotonicTime now, const Sample& sample) {
  if (sample.bytes == 0) {
    *this = {};
    return 0;
  }
  if (!progress_time_) progress_time_ = now;
  const bool has_reached_target = target_ && sample.floor_gsn >= target_->gsn;
  if (target_ && now - target_->time > kOverdueDelay) {
    is_overdue_ = true;
  } else if (has_reached_target) {
    is_overdue_ = false;
  }
  // A repair can raise the floor above the backlog, which then has no later target.
  if (!target_ || (has_reached_target && sample.last_gsn > sample.floor_gsn)) target_ = {sample.last_gsn, now};
  const bool defers_growth = sample.is_failing || (is_overdue_ && (sample.has_room || is_stalled(now)));
  // What was deferred stays so until it is trimmed. Otherwise appends would stop for all of that time.
  deferred_bytes_ = defers_growth ? sample.bytes : std::min(deferred_bytes_, sample.bytes);
  return deferred_bytes_;
}

void TrimBacklog::record_progress(MonotonicTime now) {
  if (progress_time_) progress_time_ = now;
}

}  // namespace tidemark
