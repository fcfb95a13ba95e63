#include "recovery/replication/backup_link.h"

#include "base/log.h"
#include "control/catalog/site_epoch.h"
#include "control/pacing.h"
#include "protocol/stream_summary.h"
#include "recovery/replication/copy_role.h"

namespace tidemark {
namespace {

// While a commit is pending, so that the backup soon learns of a slow primary. Likewise while an append is paced, so
// that the primary soon learns of a higher rate limit.
constexpr Duration kBusyHeartbeatInterval = 150ms;
// Small enough that a full pipeline has several messages on every connection.
constexpr uint64_t kUncommittedMessageBytes = 512 * kKibibyte;
// After this long, a catch-up gives way to a new suffix.
constexpr Duration kCatchUpTimeout = 500ms;
// Each suffix costs a backfill, so this applies to a backup that has had one, or may not join yet.
constexpr Duration kLongCatchUpTimeout = 30s;
// Commits wait for a new suffix, so it begins at the last departure only if one of these bounds what has followed.
constexpr Duration kMaximumDepartureAge = 1s;
constexpr uint64_t kMaximumBytesSinceDeparture = 256 * kKibibyte;
constexpr Duration kFullWindowPollInterval = 250ms;
constexpr Duration kMinimumRetryDelay = 20ms;
constexpr Duration kMaximumRetryDelay = 2s;
// An isolated primary leaves its backup this long to take over.
constexpr Duration kIsolatedRemovalDelay = 3s;
constexpr Duration kStableSessionDuration = 10s;
// Exceeds the admission delays that follow three slow periods.
constexpr Duration kPersistentExclusionDuration = 60s;
// The completion of a suffix ends its session. Within this time, commits wait for the next one at once.
constexpr Duration kRejoinTimeout = 3s;
constexpr Duration kTrialDuration = 10s;
constexpr Duration kMaximumLagBeforeTrial = 500ms;
// A backup that was slow does not count as keeping up while its replies take longer.
constexpr Duration kMaximumAdmissionLatency = 2 * IoScheduler::kTargetLatency;

}  // namespace

bool has_storage_fault(const HostedCopy& copy, const CopyStore& store) {
  return copy.resources.is_disk_full || store.get_damage() || !store.check_writable();
}

BackupLink::BackupLink(HostedCopy& copy, CopyStore& store, ReplicationWindow& window, uint64_t& session_counter,
                       std::string backup, bool is_member)
    : copy_(copy),
      store_(store),
      window_(window),
      session_counter_(session_counter),
      backup_(std::move(backup)),
      peer_(copy.resources.peers[backup_]),
      progress_(copy.get_time(), is_member) {
  tasks_.spawn(run());
}

bool BackupLink::is_unavailable() const {
  return find_removal_reason() || !copy_.appliance.membership.is_alive(backup_) ||
         (!is_required() && (progress_.has_failed(copy_.get_time()) || get_admission_delay() > 0us));
}

void BackupLink::set_member_kind(MemberKind kind) {
  if (std::exchange(member_kind_, kind) == MemberKind::kInSync && kind == MemberKind::kNone)
    window_.record_departure(copy_.get_time(), window_.committed);
  if (kind == MemberKind::kInSync) has_joined_at_head_ = false;
  const bool is_member = kind != MemberKind::kNone;
  peer_.admission_delay.record_downtime(copy_.get_time(), copy_.appliance.membership.get_downtime(backup_));
  update_exclusion_duration(is_member);
  if (has_unsent_slow_verdict()) window_.changed.notify_all();
  if (progress_.is_member() == is_member) return;
  progress_.set_member(is_member);
  if (is_member) return;
  if (is_backup_slow()) peer_.admission_delay.record_slow_copy(copy_.get_time());
  if (progress_.has_joined()) sender_->fail({ErrorCode::kUnavailable, "the backup has left the in-sync set"});
  copy_.log_changed.notify_all();
}

std::optional<std::string> BackupLink::find_removal_reason() const {
  if (is_backup_slow()) {
    return fmt::format(
        "its disk or link is too slow for the load, with reply_latency_ms={} and write_latency_ms={} "
        "against {} on the primary",
        get_reply_latency() / 1ms, observe_speeds().backup.write_latency / 1ms, store_.get_write_latency() / 1ms);
  }
  const Membership& membership = copy_.appliance.membership;
  if (membership.is_isolated() && progress_.get_silence(copy_.get_time()) < kIsolatedRemovalDelay) return std::nullopt;
  return progress_.find_removal_reason(copy_.get_time(), membership.is_alive(backup_),
                                       observe_speeds().backup.write_latency, is_site_overloaded());
}

void BackupLink::update_exclusion_duration(bool is_member) {
  const Duration elapsed_time = copy_.get_time() - std::exchange(exclusion_update_time_, copy_.get_time());
  if (is_member) has_session_timed_out_ = false;
  if (is_member ||
      (get_admission_delay() == 0us && !has_session_timed_out_ && copy_.appliance.membership.is_alive(backup_))) {
    exclusion_duration_ = {};
  } else {
    exclusion_duration_ += elapsed_time;
  }
}

std::optional<uint64_t> BackupLink::get_append_bytes_per_second() const {
  if (!is_current() || !sender_->get_last_reply().has_append_bytes_per_second()) return std::nullopt;
  return sender_->get_last_reply().append_bytes_per_second();
}

bool BackupLink::is_excluded_persistently() const { return exclusion_duration_ >= kPersistentExclusionDuration; }

Duration BackupLink::get_admission_delay() const {
  return is_site_overloaded() ? 0us : peer_.admission_delay.get_delay(copy_.get_time());
}

Duration BackupLink::get_catch_up_timeout() const {
  return has_joined_at_head_ || get_join_delay() > 0us ? kLongCatchUpTimeout : kCatchUpTimeout;
}

Duration BackupLink::get_join_delay() const {
  // It has waited for its delay without a session. Trimming close to the head can pass any backup for which commits do
  // not wait.
  if (is_repeated_suffix_) return 0us;
  // New writes have one copy until a standby joins, so an earlier verdict does not delay its first join.
  if (is_site_overloaded() || store_.is_unwritten_child() || (!has_ever_joined_ && is_standby())) return 0us;
  return std::max(get_admission_delay(), sender_->get_last_reply().was_slow() ? AdmissionDelay::kMinimumDelay : 0us);
}

SpeedObservation BackupLink::observe_speeds() const {
  if (!is_current()) return {};
  const pb::Replicate::Reply& reply = sender_->get_last_reply();
  return {.primary = {store_.get_write_latency(), copy_.resources.throughput.get_ratio(copy_.get_time()),
                      copy_.resources.disk_speed.get_bytes_per_second()},
          .backup = {Duration(reply.write_latency_us()), reply.throughput_ratio(), reply.write_bytes_per_second()},
          .commit_lag = window_.lag.get_lag(copy_.get_time()),
          .arrival_lag = window_.lag.get_arrival_lag(),
          .resync_bytes_total = window_.committed.resync_bytes_total(),
          .current_duration = progress_.get_current_duration(copy_.get_time()),
          .backup_silence = progress_.get_silence(copy_.get_time()),
          .was_backup_slow = reply.was_slow(),
          .removal_time = copy_.resources.removal_time};
}

bool BackupLink::is_backup_slow() const {
  if (!copy_.resources.overload.may_count_peer_as_slow()) return false;
  const MonotonicTime now = copy_.get_time();
  const bool has_failed_trial = now < trial_end_time_ && progress_.has_joined() && is_commit_late() &&
                                is_far_slower(get_reply_latency(), store_.get_write_latency());
  return (has_failed_trial || detector_.is_backup_slow(now, observe_speeds())) && !has_storage_fault(copy_, store_) &&
         !copy_.appliance.membership.is_isolated();
}

pb::PrimaryCondition BackupLink::get_primary_condition() const {
  if (has_storage_fault(copy_, store_)) return pb::PRIMARY_CONDITION_STORAGE_FAULT;
  if (is_site_overloaded()) return pb::PRIMARY_CONDITION_HEALTHY;
  const Membership& membership = copy_.appliance.membership;
  if (!membership.is_alive(backup_) && membership.is_isolated()) return pb::PRIMARY_CONDITION_SLOW;
  return detector_.is_primary_slow(copy_.get_time(), observe_speeds()) ? pb::PRIMARY_CONDITION_SLOW
                                                                       : pb::PRIMARY_CONDITION_HEALTHY;
}

// A primary behind a slow link receives few batches, so its next message might otherwise be an idle heartbeat.
bool BackupLink::has_unsent_slow_verdict() const {
  return sent_condition_ == pb::PRIMARY_CONDITION_HEALTHY && copy_.resources.removal_time && !is_site_overloaded() &&
         detector_.is_primary_slow(copy_.get_time(), observe_speeds());
}

void BackupLink::forward_connection_change(const pb::ConnectionChange& change) {
  if (progress_.get_state() >= BackupProgress::State::kCatchingUp) sender_->queue_connection_change(change);
}

Task<> BackupLink::run() {
  while (true) {
    if (!copy_.appliance.membership.is_alive(backup_)) {
      retry_delay_ = {};
      co_await wait_for_signal(copy_.runtime, copy_.control_changed, kMaximumRetryDelay);
      // After a failure, a later rebuild may have to be a full one.
      if (!snapshot_ && !is_required()) co_await keep_zeros_records();
      continue;
    }
    const MonotonicTime start_time = copy_.get_time();
    const Status status = co_await run_session();
    const bool is_joining_at_head =
        (catch_up_start_time_ && !has_suffix_ && progress_.needs_new_log()) || (has_suffix_ && is_current());
    if (is_joining_at_head || (is_current() && copy_.get_time() - start_time > kStableSessionDuration))
      retry_delay_ = {};
    end_session(status.error());
    retry_delay_ = std::clamp(retry_delay_ * 2, kMinimumRetryDelay, kMaximumRetryDelay);
    co_await sleep_for(copy_.runtime, retry_delay_);
  }
}

void BackupLink::end_session(const Error& error) {
  if (error.message != progress_.get_last_error()) {
    spdlog::info("backup_session_ended stream={} backup={} error={}", format_id(copy_.identity.stream_id), backup_,
                 error.message);
  }
  if (has_suffix_ && progress_.has_joined()) rejoin_deadline_ = copy_.get_time() + kRejoinTimeout;
  progress_.end_session(copy_.get_time(), error.message);
  has_session_timed_out_ = error.code == ErrorCode::kTimeout;
  catch_up_start_time_.reset();
  link_flow_.reset();
  sender_.reset();
  detector_ = {};
  sent_retention_revision_ = 0;
  window_.changed.notify_all();
  copy_.log_changed.notify_all();
  copy_.control_changed.notify_all();
}

Task<ReplyResult<pb::StartSession>> BackupLink::start_session(pb::StartSession request) {
  request.set_stream_id(copy_.identity.stream_id);
  request.set_view(window_.view);
  request.set_history_id(window_.history_id);
  request.set_site_epoch(get_site_epoch(copy_.appliance.mirror));
  request.set_session_number(++session_counter_);
  co_return co_await copy_.get_route(backup_, ChannelClass::kBulk).call(request, kHandlerTimeout);
}

Task<Status> BackupLink::run_session() {
  CO_ASSIGN_OR_RETURN(pb::StartSession::Reply backup_state, co_await start_session({}));
  progress_.begin_session();
  if (!can_continue_log(backup_state)) progress_.require_new_log();
  const bool has_new_log = progress_.needs_new_log();
  if (has_new_log) {
    // A member could still take over, so its data is replaced only after it has left the set.
    if (progress_.is_member())
      co_return make_error(ErrorCode::kUnavailable, "the backup must leave the set before its rebuild");
    if (has_joined_at_head_ && copy_.get_time() < new_log_time_ + get_admission_delay())
      co_return make_error(ErrorCode::kUnavailable, "the backup was slow, and has fallen behind again");
    progress_.begin_new_log();
    CO_ASSIGN_OR_RETURN(backup_state, co_await start_session(plan_new_log(backup_state)));
    new_log_time_ = copy_.get_time();
  }
  has_suffix_ = backup_state.is_suffix();
  is_repeated_suffix_ = has_new_log && has_suffix_ && has_joined_at_head_;
  has_joined_at_head_ |= has_suffix_;
  sender_.emplace(copy_, backup_, backup_state.session_id(), window_.changed);
  CO_ASSIGN_OR_RETURN(const StreamPosition position, co_await truncate_backup(backup_state));
  progress_.begin_catch_up();
  const bool is_rejoining = copy_.get_time() < std::exchange(rejoin_deadline_, {}) && position >= stored_position_;
  stored_position_ = position;
  if ((has_new_log && has_suffix_) || is_rejoining) record_head_reached();
  for (const pb::ConnectionChange& change : store_.get_connections().build_snapshot()) {
    forward_connection_change(change);
  }
  co_return co_await send_log(position);
}

bool BackupLink::is_standby() const { return !contains_name(copy_.list_placement(), backup_); }

bool BackupLink::can_continue_log(const pb::StartSession::Reply& backup_state) const {
  // A standby may have an outdated copy, and no room for what that lacks.
  if (is_standby() && !progress_.is_member() && !backup_state.is_suffix()) return false;
  return backup_state.history_id() == window_.history_id &&
         find_common_position(store_.get_tail(), backup_state.summary()) &&
         (!backup_state.is_damaged() || has_storage_fault(copy_, store_)) &&
         !(backup_state.is_suffix() && member_kind_ == MemberKind::kInSync) &&
         !(member_kind_ == MemberKind::kPartial && from_proto(backup_state.summary().position()) < stored_position_);
}

pb::StartSession BackupLink::plan_new_log(const pb::StartSession::Reply& backup_state) const {
  pb::StartSession request;
  const Gsn floor_gsn = store_.is_ready() ? store_.get_files().get_journal().get_usage().floor_gsn : kMaximumGsn;
  if (backup_state.is_blank() && floor_gsn.is_zero() && !is_standby()) {
    request.set_creates_empty_copy(true);
    return request;
  }
  const std::optional<pb::StreamSummary>& departure = window_.departure;
  const bool is_departure_usable = departure && from_proto(departure->highest_gsn()) > floor_gsn &&
                                   !contains_log(backup_state.summary(), *departure) &&
                                   (copy_.get_time() - window_.departure_time <= kMaximumDepartureAge ||
                                    window_.bytes_since_departure <= kMaximumBytesSinceDeparture);
  *request.mutable_suffix_start() = is_departure_usable ? *departure : window_.committed;
  return request;
}

Task<Result<StreamPosition>> BackupLink::truncate_backup(const pb::StartSession::Reply& backup_state) {
  const std::optional<StreamPosition> common_position = find_common_position(store_.get_tail(), backup_state.summary());
  if (!common_position) co_return make_error(ErrorCode::kUnavailable, "the logs have no known common position");
  if (*common_position == from_proto(backup_state.summary().position())) co_return *common_position;
  pb::Replicate truncation;
  *truncation.mutable_truncate_after() = to_proto(*common_position);
  sender_->send(std::move(truncation));
  const Status truncated = co_await sender_->wait_until_acknowledged();
  if (!truncated && !is_retryable(truncated.error())) progress_.require_new_log();
  CO_RETURN_IF_ERROR(truncated);
  co_return *common_position;
}

Task<> BackupLink::keep_zeros_records() {
  const auto open = [](CopyFiles& files) { return files.get_journal().open_snapshot(); };
  snapshot_ = (co_await store_.run_with_files(open)).value_or(nullptr);
}

Task<Status> BackupLink::send_log(StreamPosition sent_position) {
  MonotonicTime send_time = copy_.get_time() - kReplicationHeartbeatInterval;
  Duration idle_interval = kReplicationHeartbeatInterval;
  while (true) {
    CO_RETURN_IF_ERROR(sender_->get_status());
    if (const auto reason = progress_.is_member() ? std::nullopt : find_removal_reason()) {
      if (copy_.appliance.membership.is_alive(backup_)) peer_.admission_delay.record_slow_copy(copy_.get_time());
      co_return make_error(ErrorCode::kUnavailable, "the backup cannot join: {}", *reason);
    }
    const bool is_busy = window_.uncommitted_bytes != 0 || window_.has_paced_append;
    const Duration heartbeat_delay = send_time + (is_busy ? kBusyHeartbeatInterval : idle_interval) - copy_.get_time();
    if (!sender_->has_room() || (!has_unsent_updates(sent_position) && heartbeat_delay > 0us)) {
      co_await wait_for_signal(copy_.runtime, window_.changed,
                               heartbeat_delay > 0us ? heartbeat_delay : kFullWindowPollInterval);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::vector<Batch> batches, co_await read_next_batches(sent_position));
    if (!batches.empty()) sent_position = batches.back().get_header().get_position();
    send_batches(batches, sent_position);
    send_time = copy_.get_time();
    const int factor = std::min(get_pacing_factor(copy_.appliance), kMaximumHeartbeatFactor);
    idle_interval =
        factor > 1 && progress_.is_member()
            ? get_time_until_phase(copy_.runtime, kReplicationHeartbeatInterval, factor, copy_.identity.stream_id)
            : kReplicationHeartbeatInterval;
  }
}

bool BackupLink::has_unsent_updates(StreamPosition sent_position) const {
  if (progress_.has_joined()) {
    return sent_position < store_.get_tail_position() || progress_.get_sent_barrier() < window_.requested_barrier ||
           has_unsent_slow_verdict();
  }
  const bool may_join = progress_.is_member() || get_join_delay() == 0us;
  return may_join || sent_position < window_.get_committed_position();
}

Task<Result<std::vector<Batch>>> BackupLink::read_next_batches(StreamPosition after) {
  if (after >= window_.get_committed_position()) {
    record_head_reached();
    co_return progress_.has_joined() ? list_uncommitted_batches(after) : std::vector<Batch>();
  }
  co_return co_await read_committed_batches(after);
}

Task<Result<std::vector<Batch>>> BackupLink::read_committed_batches(StreamPosition after) {
  TIDEMARK_PROBE("copy_caught_up_from_log");
  uint64_t window_bytes = SessionSender::kPipelineBytes;
  if (!is_required()) {
    if (!catch_up_start_time_) catch_up_start_time_ = copy_.get_time();
    if (copy_.get_time() - *catch_up_start_time_ > get_catch_up_timeout()) {
      progress_.require_new_log();
      co_return make_error(ErrorCode::kTimeout, "the backup is too far behind, and joins at the head");
    }
    peer_.link_scheduler.restart_if_idle();
    if (!link_flow_) link_flow_.emplace(peer_.link_scheduler, IoClass::kCatchUp);
    window_bytes = link_flow_->get_window_bytes();
  }
  sender_->set_window_bytes(window_bytes);
  const StreamPosition committed_position = window_.get_committed_position();
  auto batches = co_await store_.run_with_files([after, window_bytes](CopyFiles& files) {
    return files.get_journal().read_batches(after, IoScheduler::get_message_bytes(window_bytes));
  });
  if (has_error_code(batches, ErrorCode::kIoError)) store_.handle_read_error(batches.error());
  // A member can first repair the corrupt batch.
  if (has_error_code(batches, ErrorCode::kTrimmed) ||
      (has_error_code(batches, ErrorCode::kCorruption) && !progress_.is_member())) {
    if (window_.departure && from_proto(window_.departure->position()) <= after) window_.departure.reset();
    progress_.require_new_log();
  }
  if (!batches) co_return batches;
  if (batches->empty()) co_return make_error(ErrorCode::kInternal, "the log ends at position={}", after);
  // Commits now wait for the backup, because it would otherwise stay one read behind for as long as the load lasts.
  if (batches->back().get_header().get_position() >= committed_position) record_head_reached();
  co_return batches;
}

void BackupLink::record_head_reached() {
  if (progress_.has_joined()) return;
  catch_up_start_time_.reset();
  if (!progress_.is_member() && get_join_delay() > 0us && get_reply_latency() > kMaximumAdmissionLatency) return;
  progress_.record_head_reached(copy_.get_time(), get_join_delay());
  if (!progress_.has_joined()) return;
  has_ever_joined_ = true;
  if (has_joined_at_head_ && window_.lag.get_lag(copy_.get_time()) < kMaximumLagBeforeTrial)
    trial_end_time_ = copy_.get_time() + kTrialDuration;
  link_flow_.reset();
  sender_->set_window_bytes(SessionSender::kPipelineBytes);
}

std::vector<Batch> BackupLink::list_uncommitted_batches(StreamPosition after) const {
  const auto get_position = [](const Batch& batch) { return batch.get_header().get_position(); };
  std::vector<Batch> batches;
  uint64_t total_bytes = 0;
  for (auto batch = std::ranges::upper_bound(window_.uncommitted_batches, after, {}, get_position);
       batch != window_.uncommitted_batches.end(); ++batch) {
    total_bytes += batch->get_bytes().size();
    if (total_bytes > kUncommittedMessageBytes && !batches.empty()) break;
    batches.push_back(*batch);
  }
  return batches;
}

void BackupLink::forward_retention(pb::Replicate::Append& append) {
  if (!copy_.appliance.membership.is_disconnected_from_etcd(backup_)) return;
  pb::StreamRetention retention = copy_.retention.get_stream_retention();
  if (std::exchange(sent_retention_revision_, retention.revision()) != retention.revision())
    *append.mutable_retention() = std::move(retention);
}

void BackupLink::send_batches(const std::vector<Batch>& batches, StreamPosition end_position) {
  pb::Replicate message;
  pb::Replicate::Append& append = *message.mutable_append();
  BufferChain payload;
  for (const Batch& batch : batches) {
    append.add_batch_bytes(batch.get_header().total_bytes);
    payload.push_back(batch.get_bytes());
  }
  const BackupProgress::Acknowledgement acknowledgement =
      progress_.record_message(end_position, window_.get_committed_position(), window_.requested_barrier);
  *append.mutable_committed_gsn() = to_proto(store_.get_committed_gsn());
  append.set_is_current(acknowledgement.barrier > 0);
  sent_condition_ = get_primary_condition();
  append.set_primary_condition(sent_condition_);
  append.set_is_commit_late(is_current() && is_commit_late());
  append.set_log_limit_bytes(window_.log_limit_bytes);
  append.set_was_backup_slow(peer_.admission_delay.get_delay(copy_.get_time()) > 0us);
  forward_retention(append);

  const uint64_t payload_bytes = get_total_size(payload);
  const MonotonicTime send_time = copy_.get_time();
  detector_.record_message(send_time);
  sender_->send(std::move(message), std::move(payload), [this, acknowledgement, payload_bytes, send_time] {
    detector_.record_reply(send_time, copy_.get_time(), acknowledgement.barrier > 0 ? payload_bytes : 0,
                           observe_speeds());
    record_reply(acknowledgement);
  });
}

void BackupLink::record_reply(BackupProgress::Acknowledgement acknowledgement) {
  const bool was_current = is_current();
  stored_position_ = std::max(stored_position_, acknowledgement.position);
  progress_.record_reply(copy_.get_time(), acknowledgement);
  copy_.log_changed.notify_all();
  if (is_current() && !was_current) {
    if (!has_suffix_) snapshot_.reset();
    copy_.control_changed.notify_all();
  } else if (is_backup_slow()) {
    TIDEMARK_PROBE("copy_slow_backup_detected");
    peer_.admission_delay.record_slow_copy(copy_.get_time());
    copy_.control_changed.notify_all();
  }
}

}  // namespace tidemark
