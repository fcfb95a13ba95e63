#include "recovery/append_throttle.h"

#include "base/log.h"
#include "base/scope_exit.h"

namespace tidemark {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr Duration kMaximumCatchUpDelay = 100ms;  // Per batch.
// A limit ends when a batch has waited this long without a request from the coordinator.
constexpr Duration kCoordinatorTimeout = 2s;
// A rebuild suspends trimming, so appends wait only for one that is shorter than this.
constexpr Duration kRebuildTimeout = 1s;
// A batch that exceeds this fraction of journal_size needs only that much room, since it might never fit.
constexpr uint64_t kLargeBatchDivisor = 16;
constexpr Duration kLoggedDelay = 1s;

}  // namespace

AppendThrottle::AppendThrottle(CopyContext& context, CopyMaintenance& maintenance, const ReplicationWindow& window,
                               const BackupLinks& links, std::function<void()> poll_backups)
    : context_(context),
      maintenance_(maintenance),
      window_(window),
      links_(links),
      poll_backups_(std::move(poll_backups)) {}

void AppendThrottle::set_log_limit(uint64_t limit_bytes) {
  limit_bytes_ = limit_bytes;
  limit_time_ = context_.get_time();
}

uint64_t AppendThrottle::measure_logs() {
  const CopyMaintenance::LogSize log = maintenance_.measure_log();
  uint64_t backlog_bytes = log.backlog_bytes;
  for (const auto& [backup, link] : links_) backlog_bytes = std::max(backlog_bytes, link.get_trim_backlog_bytes());
  occupied_bytes_ = log.total_bytes - log.backlog_bytes + backlog_bytes + window_.uncommitted_bytes;
  return backlog_bytes;
}

uint64_t AppendThrottle::get_effective_limit() const {
  const auto is_rebuilding = [](const auto& entry) { return entry.second.get_snapshot_age() > kRebuildTimeout; };
  return std::ranges::any_of(links_, is_rebuilding) ? 0 : limit_bytes_;
}

pb::LogDemand AppendThrottle::measure_demand() {
  pb::LogDemand demand;
  demand.set_is_trimming(measure_logs() != 0);
  demand.set_occupied_bytes(occupied_bytes_);
  demand.set_waiting_bytes(waiting_bytes_);
  demand.set_limit_bytes(get_effective_limit());
  return demand;
}

bool AppendThrottle::has_log_room(uint64_t batch_bytes) {
  const uint64_t limit_bytes = get_effective_limit();
  if (limit_bytes == 0 || occupied_bytes_ + batch_bytes <= limit_bytes) return true;
  measure_logs();
  return occupied_bytes_ + batch_bytes <= limit_bytes;
}

bool AppendThrottle::is_backup_catching_up() const {
  return std::ranges::any_of(links_, [](const auto& entry) { return entry.second.should_delay_appends(); });
}

Task<Status> AppendThrottle::wait_for_room(uint64_t batch_bytes) {
  if (has_log_room(batch_bytes) && !is_backup_catching_up()) co_return Status();
  TIDEMARK_PROBE("copy_append_delayed");
  const MonotonicTime start_time = context_.get_time();
  const ScopeExit finish_waiting([this] { waiting_bytes_ = 0; });
  batch_bytes = std::min(batch_bytes, context_.get_group_spec()->settings().journal_size_bytes() / kLargeBatchDivisor);
  while (true) {
    const MonotonicTime now = context_.get_time();
    if (now - std::max(start_time, limit_time_) > kCoordinatorTimeout) limit_bytes_ = 0;
    if (!has_log_room(batch_bytes)) {
      waiting_bytes_ = batch_bytes;
      context_.report_state.mark_changed();
    } else if (!is_backup_catching_up() || now - start_time >= kMaximumCatchUpDelay) {
      co_return Status();
    }
    if (now - start_time > kHandlerTimeout) {
      co_return make_error(ErrorCode::kUnavailable, "the log of stream={} is at limit_bytes={} until it is trimmed",
                           format_id(context_.identity.stream_id), limit_bytes_);
    }
    poll_backups_();
    co_await sleep_for(context_.runtime, kPollInterval);
    log_delay(context_.get_time() - now);
  }
}

void AppendThrottle::log_delay(Duration delay) {
  unlogged_delay_ += delay;
  if (unlogged_delay_ < kLoggedDelay) return;
  spdlog::warn("appends_delayed stream={} delay_ms={} cause=\"trimming or a catch-up is slower than replication\"",
               format_id(context_.identity.stream_id), std::exchange(unlogged_delay_, {}) / 1ms);
}

}  // namespace tidemark
