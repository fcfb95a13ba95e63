#include "sequencer/sequencer.h"

#include "io/execution/ticks.h"

namespace tidemark {
namespace {

constexpr uint32_t kMaximumGrantCount = uint32_t{1} << 24;
// A gap begins at the last watermark, so a group keeps the shortest idle interval for this long after a write.
constexpr Duration kRecentActivityPeriod = 3s;

}  // namespace

Sequencer::~Sequencer() {
  rounds_->sequencer = nullptr;
  rounds_->started.notify_all();
}

Result<pb::RequestGrant::Reply> Sequencer::grant(uint32_t count, bool is_activity) {
  if (count == 0 || count > kMaximumGrantCount) {
    return make_error(ErrorCode::kInvalidArgument, "grant count={} is not between 1 and {}", count, kMaximumGrantCount);
  }
  const std::lock_guard lock(mutex_);
  pb::RequestGrant::Reply reply;
  *reply.mutable_first() = to_proto(Point{{term_, last_index_ + 1}, runtime_.get_wall_time()});
  reply.set_term_id(term_id_);
  last_index_ += count;
  if (is_activity) {
    last_activity_ = {term_, last_index_};
    if (std::exchange(has_waiters_, false)) {
      runtime_.post_callback([rounds = rounds_] {
        if (rounds->sequencer != nullptr) rounds->sequencer->schedule_round();
      });
    }
  }
  return reply;
}

// Consecutive rounds start on ticks, so that they share the wakeups of the hosts' reports.
void Sequencer::schedule_round() {
  if (round_timer_) return;
  round_timer_ = runtime_.start_timer(std::max(next_round_time_ - runtime_.get_monotonic_time(), 0us), [this] {
    const Duration tick_delay = get_time_until_tick(runtime_, round_interval_);
    next_round_time_ = runtime_.get_monotonic_time() + tick_delay;
    if (tick_delay < round_interval_ / 2) next_round_time_ += round_interval_;
    {
      const std::lock_guard lock(mutex_);
      rounds_->last_activity = last_activity_;
      has_waiters_ = false;
    }
    ++rounds_->count;
    rounds_->started.notify_all();
    round_timer_.reset();
  });
}

// The random `term_id_` spreads the groups of an appliance over a long interval.
Duration Sequencer::get_idle_hold(Duration hold) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (hold <= kMinimumIdleInterval || now < observed_activity_time_ + kRecentActivityPeriod)
    return get_time_until_tick(runtime_, std::min(hold, kMinimumIdleInterval));
  hold = std::min(hold, kMaximumIdleInterval);
  const Duration phase = kMinimumIdleInterval * static_cast<uint16_t>(term_id_);
  return hold - (now.time_since_epoch() + phase) % hold;
}

Task<std::optional<Gsn>> Sequencer::wait_for_activity(Gsn after, Duration hold) {
  if (after.term < term_) co_return std::nullopt;
  const std::shared_ptr<Rounds> rounds = rounds_;
  if (after < rounds->last_activity) co_return rounds->last_activity;
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(observed_activity_, last_activity_) != last_activity_)
      observed_activity_time_ = runtime_.get_monotonic_time();
    has_waiters_ |= last_activity_ <= after;
  }
  if (observed_activity_ > after) schedule_round();
  const uint64_t round_count = rounds->count;
  co_await wait_for_signal(runtime_, rounds->started, get_idle_hold(hold));
  co_return rounds->count == round_count ? std::nullopt : std::optional(rounds->last_activity);
}

}  // namespace tidemark
