#include "recovery/storage/log_limiter.h"

#include "base/log.h"
#include "base/scope_exit.h"

namespace tidemark {
namespace {

// A waiting append also wakes this often, for the timeouts.
constexpr Duration kTimeoutCheckInterval = 250ms;
// A limit ends when a batch has waited this long without a request from the coordinator.
constexpr Duration kCoordinatorTimeout = 2s;
// A batch that exceeds this fraction of journal_size needs only that much room, since it might never fit.
constexpr uint64_t kLargeBatchDivisor = 6;
// Until the coordinator sends their limits, all streams together may grow by this fraction of journal_size.
constexpr uint64_t kProvisionalRoomDivisor = 32;
// The coordinator keeps the limits during a commit stall in this range. A longer one must not stop the other streams.
constexpr Duration kMinimumCommitStall = 500ms;
constexpr Duration kMaximumCommitStall = 20s;
constexpr Duration kLoggedDelay = 1s;

}  // namespace

LogLimiter::LogLimiter(LocalCopy& copy, CopyMaintenance& maintenance, ReplicationWindow& window, BackupLinks& links)
    : copy_(copy), maintenance_(maintenance), window_(window), links_(links) {
  if (copy.is_child()) return;
  limit_bytes_ = maintenance.measure_log().retained_bytes + copy.get_journal_share_bytes() / kProvisionalRoomDivisor;
}

void LogLimiter::set_log_limit(uint64_t limit_bytes) {
  limit_bytes_ = window_.log_limit_bytes = limit_bytes;
  limit_time_ = copy_.get_time();
  if (waiting_bytes_ != 0) copy_.log_changed.notify_all();
}

void LogLimiter::measure_occupied_bytes() {
  occupied_bytes_ = maintenance_.measure_log().retained_bytes + window_.uncommitted_bytes;
}

pb::LogDemand LogLimiter::measure_demand() {
  const StreamPosition position = window_.get_committed_position();
  if (std::exchange(reported_position_, position) != position || window_.uncommitted_bytes == 0) {
    commit_progress_time_ = copy_.get_time();
  }
  const Duration stall = copy_.get_time() - commit_progress_time_;
  pb::LogDemand demand;
  const Gsn trim_cut = copy_.retention.get_trim_cut();
  demand.set_is_trimming(std::exchange(reported_trim_cut_, trim_cut) < trim_cut);
  measure_occupied_bytes();
  demand.set_occupied_bytes(occupied_bytes_);
  demand.set_has_stalled_commit(stall > kMinimumCommitStall && stall < kMaximumCommitStall);
  demand.set_waiting_bytes(waiting_bytes_);
  demand.set_limit_bytes(limit_bytes_);
  return demand;
}

bool LogLimiter::has_log_room(uint64_t batch_bytes) {
  if (limit_bytes_ == 0 || occupied_bytes_ + batch_bytes <= limit_bytes_) return true;
  measure_occupied_bytes();
  return occupied_bytes_ + batch_bytes <= limit_bytes_;
}

void LogLimiter::record_append(uint64_t batch_bytes) {
  occupied_bytes_ += batch_bytes;
  unpaced_bytes_ += static_cast<double>(batch_bytes);
}

Duration LogLimiter::update_pacing_delay() {
  uint64_t bytes_per_second = maintenance_.get_recent_log_state().append_bytes_per_second.value_or(UINT64_MAX);
  for (const auto& [backup, link] : links_)
    bytes_per_second = std::min(bytes_per_second, link.get_append_bytes_per_second().value_or(UINT64_MAX));
  const Duration elapsed = copy_.get_time() - std::exchange(pacing_time_, copy_.get_time());
  const auto rate = static_cast<double>(std::max<uint64_t>(bytes_per_second, 1));
  unpaced_bytes_ = bytes_per_second == UINT64_MAX ? 0 : std::max(unpaced_bytes_ - rate * to_seconds(elapsed), 0.0);
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(unpaced_bytes_ / rate));
}

Task<Status> LogLimiter::wait_for_room(uint64_t batch_bytes) {
  if (update_pacing_delay() == 0us && has_log_room(batch_bytes)) co_return Status();
  TIDEMARK_PROBE("copy_append_delayed");
  const MonotonicTime start_time = copy_.get_time();
  const ScopeExit finish_waiting([this] {
    waiting_bytes_ = 0;
    window_.has_paced_append = false;
  });
  batch_bytes = std::min(batch_bytes, copy_.get_group_spec()->settings().journal_size_bytes() / kLargeBatchDivisor);
  while (true) {
    const MonotonicTime now = copy_.get_time();
    if (waiting_bytes_ != 0 && now - std::max(start_time, limit_time_) > kCoordinatorTimeout)
      limit_bytes_ = window_.log_limit_bytes = 0;
    const Duration pacing_delay = update_pacing_delay();
    const bool is_paced = pacing_delay > 0us;
    waiting_bytes_ = is_paced || has_log_room(batch_bytes) ? 0 : batch_bytes;
    if (!is_paced && waiting_bytes_ == 0) co_return Status();
    if (!is_paced) copy_.report_state.mark_changed();
    if (now - start_time > kHandlerTimeout) {
      co_return make_error(ErrorCode::kUnavailable, "stream={} waits for trimming, with limit_bytes={}",
                           format_id(copy_.identity.stream_id), limit_bytes_);
    }
    if (!std::exchange(window_.has_paced_append, is_paced) && is_paced) {
      TIDEMARK_PROBE("copy_append_paced");
      window_.changed.notify_all();
    }
    // A trim, a new trim point, a higher limit and each reply of a backup notify it.
    co_await wait_for_signal(copy_.runtime, copy_.log_changed,
                             is_paced ? std::min(pacing_delay, kTimeoutCheckInterval) : kTimeoutCheckInterval);
    log_delay(copy_.get_time() - now);
  }
}

void LogLimiter::log_delay(Duration delay) {
  unlogged_delay_ += delay;
  if (unlogged_delay_ < kLoggedDelay) return;
  spdlog::warn("appends_delayed stream={} delay_ms={} cause=\"trimming is slower than replication\"",
               format_id(copy_.identity.stream_id), std::exchange(unlogged_delay_, {}) / 1ms);
}

}  // namespace tidemark
