#include "recovery/replication/backup_progress.h"

#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace tidemark {
namespace {

// A required backup is removed after this long without an acknowledgement...
constexpr Duration kStallTimeout = 3s;
// ...or after this long if it also fails the failure detector, or this long after its session has failed.
constexpr Duration kDeadBackupTimeout = 250ms;
constexpr Duration kReconnectTimeout = 500ms;
// These replace kStallTimeout and kReconnectTimeout while the site is overloaded.
constexpr Duration kOverloadedStallTimeout = 9s;
constexpr Duration kOverloadedReconnectTimeout = 3s;
// A backup keeps up while it reaches the head at least this often.
constexpr Duration kMaximumHeadInterval = 1s;

}  // namespace

void BackupProgress::check_invariants() const {
  const auto state = std::to_underlying(session_.state);
  TIDEMARK_CHECK(has_joined() || session_.sent_barrier == 0, "barrier={} was sent in state={}", session_.sent_barrier,
                 state);
  const uint64_t barrier = session_.acknowledgement.barrier;
  TIDEMARK_CHECK(barrier <= session_.sent_barrier && (barrier > 0) == (session_.state == State::kCurrent),
                 "barrier={} is acknowledged with sent_barrier={} in state={}", barrier, session_.sent_barrier, state);
}

void BackupProgress::change_state(State expected_state, State next_state) {
  TIDEMARK_CHECK(session_.state == expected_state, "state={} cannot change to next_state={}",
                 std::to_underlying(session_.state), std::to_underlying(next_state));
  session_.state = next_state;
  check_invariants();
}

void BackupProgress::begin_session() { change_state(State::kDisconnected, State::kAligning); }

void BackupProgress::begin_new_log() {
  TIDEMARK_CHECK(!is_member_, "the log of a member is being replaced");
  needs_new_log_ = false;
}

void BackupProgress::begin_catch_up() { change_state(State::kAligning, State::kCatchingUp); }

void BackupProgress::record_head_reached(MonotonicTime now, Duration admission_delay) {
  if (has_joined()) return;
  if (!session_.last_head_time || now - *session_.last_head_time > kMaximumHeadInterval) session_.first_head_time = now;
  session_.last_head_time = now;
  if (!is_member_) {
    if (now - session_.first_head_time < admission_delay) return;
    last_progress_time_ = now;
    failure_time_.reset();
  }
  change_state(State::kCatchingUp, State::kJoining);
}

BackupProgress::Acknowledgement BackupProgress::record_message(StreamPosition end_position,
                                                               StreamPosition committed_position,
                                                               uint64_t requested_barrier) {
  if (has_joined() && end_position >= committed_position) session_.sent_barrier = requested_barrier;
  TIDEMARK_CHECK(session_.sent_barrier == 0 || end_position >= committed_position,
                 "committed_position={} has passed a required backup at end_position={}", committed_position,
                 end_position);
  return {end_position, session_.sent_barrier};
}

void BackupProgress::record_reply(MonotonicTime now, Acknowledgement acknowledgement) {
  // Joining begins with a full pipeline, which a slow disk may need longer than kStallTimeout to write.
  if (has_joined() && !is_member_) last_progress_time_ = now;
  if (acknowledgement.barrier == 0) return;
  session_.acknowledgement.position = std::max(session_.acknowledgement.position, acknowledgement.position);
  session_.acknowledgement.barrier = std::max(session_.acknowledgement.barrier, acknowledgement.barrier);
  last_progress_time_ = now;
  if (session_.state == State::kCurrent) return check_invariants();
  session_.current_time = now;
  failure_time_.reset();
  change_state(State::kJoining, State::kCurrent);
}

void BackupProgress::end_session(MonotonicTime now, std::string error) {
  last_error_ = std::move(error);
  if (!failure_time_) failure_time_ = now;
  session_ = {};
}

Duration BackupProgress::get_current_duration(MonotonicTime now) const {
  return session_.state == State::kCurrent ? now - session_.current_time : Duration();
}

bool BackupProgress::has_failed(MonotonicTime now) const {
  return failure_time_ && now - *failure_time_ > kReconnectTimeout;
}

std::optional<std::string> BackupProgress::find_removal_reason(MonotonicTime now, bool is_alive, Duration write_latency,
                                                               bool is_site_overloaded) const {
  if (!is_required()) return std::nullopt;
  const Duration silence = get_silence(now);
  if (needs_new_log_) return "it needs a rebuild";
  if (silence > kDeadBackupTimeout && !is_alive) return "it is unreachable";
  const Duration reconnect_timeout = is_site_overloaded ? kOverloadedReconnectTimeout : kReconnectTimeout;
  if (failure_time_ && now - *failure_time_ > reconnect_timeout) return last_error_;
  // A reply can wait for the write in progress and then for its own.
  if (silence > (is_site_overloaded ? kOverloadedStallTimeout : kStallTimeout) + 2 * write_latency)
    return fmt::format("it has not been current for {}", format_duration(silence));
  return std::nullopt;
}

}  // namespace tidemark
