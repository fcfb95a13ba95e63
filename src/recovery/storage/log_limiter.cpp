#include "recovery/storage/log_limiter.h"

#include "base/log.h"
#include "base/scope_exit.h"

namespace tidemark {
namespace {

constexpr Duration kLogLimiterPollInterval = 2ms;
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

LogLimiter::LogLimiter(const LocalCopy& copy, CopyMaintenance& maintenance, ReplicationWindow& window,
                       BackupLinks& links, std::function<void()> poll_backups)
    : copy_(copy), maintenance_(maintenance), window_(window), links_(links), poll_backups_(std::move(poll_backups)) {
  if (copy.is_child()) return;
  limit_bytes_ = maintenance.measure_log().total_bytes + copy.get_journal_share_bytes() / kProvisionalRoomDivisor;
}

void LogLimiter::set_log_limit(uint64_t limit_bytes) {
  limit_bytes_ = window_.log_limit_bytes = limit_bytes;
  limit_time_ = copy_.get_time();
}

uint64_t LogLimiter::measure_logs() {
  const CopyMaintenance::LogSize log = maintenance_.measure_log();
  uint64_t backlog_bytes = log.backlog_bytes;
  for (const auto& [backup, link] : links_) backlog_bytes = std::max(backlog_bytes, link.get_trim_backlog_bytes());
  occupied_bytes_ = log.total_bytes - log.backlog_bytes + backlog_bytes + window_.uncommitted_bytes;
  return backlog_bytes;
}

pb::LogDemand LogLimiter::measure_demand() {
  const StreamPosition position = window_.get_committed_position();
  if (std::exchange(reported_position_, position) != position || window_.uncommitted_bytes == 0) {
    commit_progress_time_ = copy_.get_time();
  }
  const Duration stall = copy_.get_time() - commit_progress_time_;
  pb::LogDemand demand;
  demand.set_is_trimming(measure_logs() != 0);
  demand.set_occupied_bytes(occupied_bytes_);
  demand.set_has_stalled_commit(stall > kMinimumCommitStall && stall < kMaximumCommitStall);
  demand.set_waiting_bytes(waiting_bytes_);
  demand.set_limit_bytes(limit_bytes_);
  return demand;
}

bool LogLimiter::has_log_room(uint64_t batch_bytes) {
  if (limit_bytes_ == 0 || occupied_bytes_ + batch_bytes <= limit_bytes_) return true;
  measure_logs();
  return occupied_bytes_ + batch_bytes <= limit_bytes_;
}

Task<Status> LogLimiter::wait_for_room(uint64_t batch_bytes) {
  if (has_log_room(batch_bytes)) co_return Status();
  TIDEMARK_PROBE("copy_append_delayed");
  const MonotonicTime start_time = copy_.get_time();
  const ScopeExit finish_waiting([this] { waiting_bytes_ = 0; });
  batch_bytes = std::min(batch_bytes, copy_.get_group_spec()->settings().journal_size_bytes() / kLargeBatchDivisor);
  while (true) {
    const MonotonicTime now = copy_.get_time();
    if (now - std::max(start_time, limit_time_) > kCoordinatorTimeout) limit_bytes_ = window_.log_limit_bytes = 0;
    if (has_log_room(batch_bytes)) co_return Status();
    waiting_bytes_ = batch_bytes;
    copy_.report_state.mark_changed();
    if (now - start_time > kHandlerTimeout) {
      co_return make_error(ErrorCode::kUnavailable, "stream={} waits for a trim below limit_bytes={}",
                           format_id(copy_.identity.stream_id), limit_bytes_);
    }
    poll_backups_();
    co_await sleep_for(copy_.runtime, kLogLimiterPollInterval);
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
