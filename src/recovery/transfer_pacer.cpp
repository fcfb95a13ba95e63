#include "recovery/transfer_pacer.h"

namespace tidemark {
namespace {

// The slices follow the wall clock, so that the transfers of a site pause together if its clocks agree.
constexpr Duration kSliceInterval = 1s;
constexpr Duration kSliceDuration = 250ms;
constexpr int64_t kMaximumCreditBytes = 64 * kMebibyte;
// A replay gets priority if it is this much further behind than it began, after this long...
constexpr uint64_t kMaximumLossBytes = 64 * kMebibyte;
constexpr Duration kMinimumReplayDuration = 20s;
// ...or if it exceeds a load of at least that many bytes by less than this fraction, after this long...
constexpr int kMinimumGainDivisor = 4;
constexpr Duration kMaximumBreakEvenDuration = 45s;
// ...or once appends have waited this long for its hold.
constexpr Duration kMaximumHoldDelay = 500ms;
// A backup that receives less than this fraction of the load would stall the group once it is in sync.
constexpr int kMinimumRateDivisor = 4;
constexpr Duration kPriorityReviewInterval = 2s;

}  // namespace

TransferPacer::TransferPacer(CopyContext& context, CopyStore& store, DelayBudget& budget)
    : context_(context), budget_(budget), hold_(store), start_time_(context.get_time()) {}

bool TransferPacer::hold_log(std::optional<StreamPosition> position) {
  hold_position_ = position;
  update_budget();
  return hold_.has_position();
}

void TransferPacer::finish_snapshot() {
  budget_ = DelayBudget(std::max<Duration>(budget_.get_capacity(), (context_.get_time() - start_time_) / 4));
  update_budget();
}

void TransferPacer::begin_log_replay() {
  is_replaying_log_ = true;
  start_time_ = context_.get_time();
  appended_bytes_ = sent_bytes_ = 0;
  hold_delay_ = {};
  hold_delay_start_time_.reset();
  priority_.reset();
}

void TransferPacer::record_append(uint64_t appended_bytes) {
  const auto bytes = static_cast<int64_t>(appended_bytes);
  appended_bytes_ += appended_bytes;
  transfer_credit_bytes_ = std::min(transfer_credit_bytes_ + bytes * 3 / 2, kMaximumCreditBytes);
  if (priority_) priority_->append_credit_bytes -= bytes;
}

void TransferPacer::record_transfer(uint64_t sent_bytes) {
  const auto bytes = static_cast<int64_t>(sent_bytes);
  sent_bytes_ += sent_bytes;
  if (transfer_credit_bytes_ > 0) transfer_credit_bytes_ -= bytes;
  if (!priority_) return;
  priority_->sent_bytes += sent_bytes;
  priority_->append_credit_bytes = std::min(priority_->append_credit_bytes + bytes / 2, kMaximumCreditBytes);
}

void TransferPacer::record_log_pressure(bool lacks_log_space) {
  const MonotonicTime now = context_.get_time();
  hold_delay_ += now - hold_delay_start_time_.value_or(now);
  hold_delay_start_time_ = lacks_log_space && hold_.is_blocking() ? std::optional(now) : std::nullopt;
  update_budget();
}

bool TransferPacer::should_pause_transfer(bool has_payload_in_flight) const {
  if (!has_backup_slow_commits_ && !context_.resources.has_slow_commits()) return false;
  if (transfer_credit_bytes_ > 0 || priority_ || hold_.is_blocking()) return false;
  return has_payload_in_flight ||
         context_.runtime.get_wall_time().time_since_epoch() % kSliceInterval >= kSliceDuration;
}

bool TransferPacer::is_backup_fast_enough() const { return sent_bytes_ * kMinimumRateDivisor >= appended_bytes_; }

bool TransferPacer::needs_priority() const {
  if (!is_replaying_log_ || !is_backup_fast_enough()) return false;
  const Duration duration = context_.get_time() - start_time_;
  const bool is_falling_behind = appended_bytes_ > sent_bytes_ + kMaximumLossBytes && duration > kMinimumReplayDuration;
  const bool is_breaking_even = appended_bytes_ > kMaximumLossBytes && duration > kMaximumBreakEvenDuration &&
                                sent_bytes_ < appended_bytes_ + appended_bytes_ / kMinimumGainDivisor;
  return is_falling_behind || is_breaking_even || hold_delay_ > kMaximumHoldDelay;
}

void TransferPacer::review_priority() {
  const Duration duration = context_.get_time() - priority_->interval_start_time;
  if (duration < kPriorityReviewInterval) return;
  const double load_bytes = priority_->previous_append_bytes_per_second * to_seconds(duration);
  if (static_cast<double>(priority_->sent_bytes) * kMinimumRateDivisor < load_bytes) return begin_log_replay();
  priority_->interval_start_time += duration;
  priority_->sent_bytes = 0;
}

bool TransferPacer::update_priority() {
  const MonotonicTime now = context_.get_time();
  if (priority_) review_priority();
  if (!priority_ && needs_priority()) {
    TIDEMARK_PROBE("copy_replay_prioritized");
    priority_ = {now, static_cast<double>(appended_bytes_) / to_seconds(now - start_time_)};
  }
  return priority_ && priority_->append_credit_bytes < 0;
}

void TransferPacer::update_budget() {
  const bool was_exhausted = budget_.is_exhausted();
  budget_.update_state(context_.get_time(), hold_delay_start_time_.has_value());
  hold_.set_position(budget_.is_exhausted() ? std::nullopt : hold_position_);
  if (was_exhausted || !budget_.is_exhausted()) return;
  TIDEMARK_PROBE("copy_delay_budget_exhausted");
  // Doubling makes some attempt long enough.
  budget_.set_capacity(is_backup_fast_enough() ? 2 * budget_.get_capacity() : kInitialDelayCapacity);
  hold_delay_start_time_.reset();
}

}  // namespace tidemark
