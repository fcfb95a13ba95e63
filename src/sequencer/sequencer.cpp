#include "sequencer/sequencer.h"

#include "io/ticks.h"

namespace tidemark {
namespace {

constexpr uint32_t kMaximumGrantCount = uint32_t{1} << 24;
constexpr Duration kMaximumHold = 5s;

}  // namespace

Sequencer::~Sequencer() { activity_->notify_all(); }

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
    if (std::exchange(has_waiters_, false)) runtime_.post_callback([activity = activity_] { activity->notify_all(); });
  }
  return reply;
}

Task<> Sequencer::wait_for_activity(Gsn after, Duration hold) {
  {
    const std::lock_guard lock(mutex_);
    if (last_activity_ > after || after.term < term_) co_return;
    has_waiters_ = true;
  }
  co_await wait_for_signal(runtime_, *activity_, get_time_until_tick(runtime_, std::min(hold, kMaximumHold)));
}

}  // namespace tidemark
