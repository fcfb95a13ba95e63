#include "recovery/replication/backup_link.h"

#include "base/log.h"
#include "protocol/stream_summary.h"
#include "recovery/replication/overlay_transfer.h"

namespace tidemark {
namespace {

using BeginRebuild = pb::Replicate::BeginRebuild;
using OverlayState = BackupProgress::OverlayState;
using RebuildNeed = BackupProgress::RebuildNeed;

// Longer than the interval of an idle stream's watermarks, which then replace the heartbeats.
constexpr Duration kHeartbeatInterval = 600ms;
// While a commit is pending, so that the backup soon learns of a slow primary.
constexpr Duration kBusyHeartbeatInterval = 150ms;
// Small enough that a full pipeline has several messages on every connection.
constexpr uint64_t kUncommittedMessageBytes = 512 * kKibibyte;
// A shorter catch-up does not wait for other transfers.
constexpr Duration kUnqueuedCatchUpDuration = 250ms;
constexpr Duration kFullWindowPollInterval = 250ms;
constexpr Duration kMinimumRetryDelay = 20ms;
constexpr Duration kMaximumRetryDelay = 2s;
// An isolated primary leaves its backup this long to take over.
constexpr Duration kIsolatedRemovalDelay = 3s;
constexpr Duration kStableSessionDuration = 10s;
// Exceeds the admission delays that follow three slow periods.
constexpr Duration kPersistentExclusionDuration = 60s;
// A paused catch-up sends empty messages at this interval, whose replies tell when to continue.
constexpr Duration kPausedPollInterval = 20ms;
// A backup that was slow does not count as keeping up while its replies take longer.
constexpr Duration kMaximumAdmissionLatency = 2 * IoScheduler::kTargetLatency;

bool contains_snapshot_source(const CopyStore& store, const pb::SnapshotSource& source) {
  return source.history_id() == store.get_progress().history_id() &&
         find_common_position(store.get_tail(), source.summary()) == from_proto(source.summary().position());
}

}  // namespace

bool has_storage_fault(const CopyContext& context, const CopyStore& store) {
  return context.resources.is_disk_full || store.get_damage() || !store.check_writable();
}

BackupLink::BackupLink(CopyContext& context, CopyStore& store, ReplicationWindow& window, uint64_t& session_counter,
                       std::string backup, bool is_member)
    : context_(context),
      store_(store),
      window_(window),
      session_counter_(session_counter),
      backup_(std::move(backup)),
      peer_(context.resources.peers[backup_]),
      progress_(context.get_time(), is_member),
      share_(context.get_time()) {
  tasks_.spawn(run());
}

void BackupLink::set_member(bool is_member) {
  peer_.admission_delay.record_downtime(context_.get_time(), context_.appliance.membership.get_downtime(backup_));
  update_exclusion_duration(is_member);
  if (has_unsent_slow_verdict()) window_.changed.notify_all();
  if (progress_.is_member() == is_member) return;
  progress_.set_member(is_member);
  if (is_member) return;
  if (is_backup_slow()) peer_.admission_delay.record_slow_copy(context_.get_time());
  if (progress_.has_joined()) sender_->fail({ErrorCode::kUnavailable, "the backup has left the in-sync set"});
  context_.log_changed.notify_all();
}

std::optional<std::string> BackupLink::find_removal_reason() const {
  if (is_backup_slow()) {
    return fmt::format(
        "its disk or link is too slow for the load, with reply_latency_ms={} and write_latency_ms={} "
        "against {} on the primary, and trim_backlog_bytes={}",
        detector_.get_reply_latency(context_.get_time()) / 1ms, observe_speeds().backup.write_latency / 1ms,
        store_.get_write_latency() / 1ms, get_trim_backlog_bytes());
  }
  const Membership& membership = context_.appliance.membership;
  if (membership.is_isolated() && progress_.get_silence(context_.get_time()) < kIsolatedRemovalDelay)
    return std::nullopt;
  return progress_.find_removal_reason(context_.get_time(), membership.is_alive(backup_));
}

void BackupLink::update_exclusion_duration(bool is_member) {
  const Duration elapsed_time = context_.get_time() - std::exchange(exclusion_update_time_, context_.get_time());
  if (is_member) has_session_timed_out_ = false;
  if (is_member ||
      (get_admission_delay() == 0us && !has_session_timed_out_ && context_.appliance.membership.is_alive(backup_))) {
    exclusion_duration_ = {};
  } else if (!transfer_ || !(transfer_->is_waiting() || share_.is_catching_up())) {
    exclusion_duration_ += elapsed_time;
  }
}

bool BackupLink::is_excluded_persistently() const { return exclusion_duration_ >= kPersistentExclusionDuration; }

Duration BackupLink::get_join_delay() const {
  return std::max(get_admission_delay(), sender_->get_last_reply().was_slow() ? AdmissionDelay::kMinimumDelay : 0us);
}

SpeedObservation BackupLink::observe_speeds() const {
  if (!is_current()) return {};
  const pb::Replicate::Reply& reply = sender_->get_last_reply();
  // A wait for thinning is not slowness, and the primary's backlog includes what a transfer retains.
  const bool awaits_thinning = window_.awaits_thinning || reply.awaits_thinning();
  return {.primary = {store_.get_write_latency(),
                      awaits_thinning || store_.get_held_position() ? 0 : window_.trim_backlog_bytes,
                      context_.resources.throughput.get_ratio(context_.get_time())},
          .backup = {Duration(reply.write_latency_us()), awaits_thinning ? 0 : reply.trim_backlog_bytes(),
                     reply.throughput_ratio()},
          .commit_lag = window_.lag.get_lag(context_.get_time()),
          .log_limit_bytes = window_.log_limit_bytes,
          .resync_bytes_total = window_.committed.resync_bytes_total(),
          .current_duration = progress_.get_current_duration(context_.get_time()),
          .backup_silence = progress_.get_silence(context_.get_time()),
          .was_backup_slow = reply.was_slow(),
          .removal_time = context_.resources.removal_time};
}

bool BackupLink::is_backup_slow() const {
  return detector_.is_backup_slow(context_.get_time(), observe_speeds()) && !has_storage_fault(context_, store_) &&
         !context_.appliance.membership.is_isolated();
}

pb::PrimaryCondition BackupLink::get_primary_condition() const {
  if (has_storage_fault(context_, store_)) return pb::PRIMARY_CONDITION_STORAGE_FAULT;
  const Membership& membership = context_.appliance.membership;
  if (!membership.is_alive(backup_) && membership.is_isolated()) return pb::PRIMARY_CONDITION_SLOW;
  return detector_.is_primary_slow(context_.get_time(), observe_speeds()) ? pb::PRIMARY_CONDITION_SLOW
                                                                          : pb::PRIMARY_CONDITION_HEALTHY;
}

// A primary behind a slow link receives few batches, so its next message might otherwise be an idle heartbeat.
bool BackupLink::has_unsent_slow_verdict() const {
  return sent_condition_ == pb::PRIMARY_CONDITION_HEALTHY && context_.resources.removal_time &&
         detector_.is_primary_slow(context_.get_time(), observe_speeds());
}

void BackupLink::record_append(uint64_t appended_bytes) {
  if (transfer_ && !transfer_->is_waiting()) share_.record_append(appended_bytes);
  if (is_commit_late()) context_.resources.transfer_queue.record_late_commit(context_.get_time());
}

void BackupLink::record_transfer(uint64_t transferred_bytes) {
  if (transfer_) share_.record_transfer(transferred_bytes);
  update_transfer();
}

void BackupLink::record_full_log() {
  if (transfer_) share_.record_full_log();
  update_transfer();
}

bool BackupLink::must_appends_wait() {
  update_transfer();
  const bool must_wait = transfer_ && !transfer_->is_waiting() && share_.must_appends_wait();
  append_wait_start_time_ =
      must_wait ? std::optional(append_wait_start_time_.value_or(context_.get_time())) : std::nullopt;
  return must_wait;
}

// Appends wait no longer for a transfer than for a member with the same disk, which would leave the set.
bool BackupLink::is_waiting_for_slow_disk() const {
  if (share_.get_state() != TransferShare::State::kEnforced || share_.is_catching_up()) return false;
  const MonotonicTime now = context_.get_time();
  const Duration lag = window_.lag.get_lag(now) + (now - append_wait_start_time_.value_or(now));
  return is_lag_excessive(lag) &&
         is_far_slower(Duration(sender_->get_last_reply().write_latency_us()), store_.get_write_latency());
}

void BackupLink::update_transfer() {
  if (!transfer_ || transfer_->is_waiting()) return;
  if (is_waiting_for_slow_disk()) peer_.admission_delay.record_slow_copy(context_.get_time());
  // The first round of a snapshot ends under any load, and a slow disk would leave the set again.
  const bool may_enforce = snapshot_progress_ != SnapshotReader::Progress::kScanning && get_join_delay() == 0us &&
                           context_.appliance.membership.is_alive(backup_);
  const bool was_enforced = share_.get_state() == TransferShare::State::kEnforced;
  const MonotonicTime now = context_.get_time();
  share_.update_state(now, may_enforce);
  if (share_.get_state() == TransferShare::State::kLosing) {
    // Only this appliance's own verdict leads to the backup's replacement.
    const bool confirms_verdict = sender_->get_last_reply().was_slow() && get_admission_delay() == 0us;
    if ((was_enforced && may_enforce) || confirms_verdict) peer_.admission_delay.record_slow_copy(now);
    peer_.admission_delay.extend_lifetime(now);
  }
  transfer_->update_limits();
}

bool BackupLink::has_room_for_overlay_update() const { return !sender_ || sender_->has_room_for_client_update(); }

void BackupLink::end_stalled_catch_up() {
  if (is_required() || has_room_for_overlay_update()) return;
  sender_->fail({ErrorCode::kUnavailable, "the backup does not acknowledge the writes to images"});
}

void BackupLink::forward_overlay_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush) {
  if (progress_.get_overlay_state() == OverlayState::kCopying) sender_->send_client_update(writes, 0, false);
  if (progress_.get_overlay_state() == OverlayState::kEqual) sender_->send_client_update(writes, version, must_flush);
}

void BackupLink::forward_connection_change(const pb::ConnectionChange& change) {
  if (progress_.get_state() >= BackupProgress::State::kCatchingUp) sender_->queue_connection_change(change);
}

Task<> BackupLink::run() {
  while (true) {
    if (!context_.appliance.membership.is_alive(backup_)) {
      retry_delay_ = {};
      unreadable_log_gsn_ = {};
      co_await wait_for_signal(context_.runtime, context_.control_changed, kMaximumRetryDelay);
      // After a failure, a later rebuild may have to be a full one.
      if (!snapshot_ && !is_required()) std::ignore = co_await open_snapshot({});
      continue;
    }
    const MonotonicTime start_time = context_.get_time();
    const Status status = co_await run_session();
    if (is_current() && context_.get_time() - start_time > kStableSessionDuration) retry_delay_ = {};
    end_session(status.error());
    retry_delay_ = std::clamp(retry_delay_ * 2, kMinimumRetryDelay, kMaximumRetryDelay);
    co_await sleep_for(context_.runtime, retry_delay_);
  }
}

void BackupLink::end_session(const Error& error) {
  if (error.message != progress_.get_last_error()) {
    spdlog::info("backup_session_ended stream={} backup={} error={}", format_id(context_.identity.stream_id), backup_,
                 error.message);
  }
  progress_.end_session(context_.get_time(), error.message);
  has_session_timed_out_ = error.code == ErrorCode::kTimeout;
  snapshot_progress_ = SnapshotReader::Progress::kFinished;
  catch_up_start_time_.reset();
  transfer_.reset();
  sender_.reset();
  detector_ = {};
  sent_retention_revision_ = 0;
  window_.changed.notify_all();
  context_.log_changed.notify_all();
  context_.control_changed.notify_all();
}

Task<Status> BackupLink::run_session() {
  pb::StartSession request;
  request.set_stream_id(context_.identity.stream_id);
  request.set_view(window_.view);
  request.set_session_number(++session_counter_);
  CO_ASSIGN_OR_RETURN(auto backup_state,
                      co_await context_.get_route(backup_, ChannelClass::kBulk).call(request, kHandlerTimeout));
  progress_.begin_session();
  sender_.emplace(context_, backup_, backup_state.session_id(), window_.changed);
  share_.restart_interval(context_.get_time());
  transfer_.emplace(context_, store_, *sender_, share_, window_.changed);
  CO_ASSIGN_OR_RETURN(const StreamPosition position, co_await align_log(backup_state));
  if (progress_.get_state() == BackupProgress::State::kRebuilding) backup_state.Clear();
  progress_.begin_catch_up();
  // Not earlier, because a rebuild that waits for its turn sends no message, and the changes would accumulate.
  for (const pb::ConnectionChange& change : store_.get_connections().build_snapshot()) {
    forward_connection_change(change);
  }
  // Trimming does not wait for the overlays, so a copy outside the set receives the log meanwhile.
  TaskScope overlay_transfer;
  overlay_transfer.spawn(synchronize_overlays(std::move(backup_state)));
  if (progress_.is_member()) co_await overlay_transfer.wait_until_empty();
  co_return co_await send_log(position);
}

Task<Result<StreamPosition>> BackupLink::align_log(const pb::StartSession::Reply& backup_state) {
  if (backup_state.history_id() != window_.history_id ||
      !find_common_position(store_.get_tail(), backup_state.summary()) ||
      (backup_state.is_damaged() && !has_storage_fault(context_, store_))) {
    progress_.require_rebuild(RebuildNeed::kFull);
  }
  if (progress_.get_rebuild_need() != RebuildNeed::kFull) {
    // A successful truncation also proves that the backup's layers are a valid base for an incremental rebuild.
    CO_ASSIGN_OR_RETURN(const StreamPosition position, co_await truncate_backup(backup_state));
    if (progress_.get_rebuild_need() == RebuildNeed::kNone) co_return position;
    transfer_->retain_log(std::nullopt);
  }
  // A member could still take over, so its data is replaced only after it has left the set.
  if (progress_.is_member()) {
    co_return make_error(ErrorCode::kUnavailable, "the backup must leave the set before its rebuild");
  }
  if (backup_state.history_id() == window_.history_id)
    CO_RETURN_IF_ERROR(check_overlays_are_dispensable(store_, backup_state.overlays()));
  co_return co_await rebuild_backup(backup_state);
}

Task<Result<StreamPosition>> BackupLink::truncate_backup(const pb::StartSession::Reply& backup_state) {
  const StreamPosition common_position = find_common_position(store_.get_tail(), backup_state.summary()).value();
  transfer_->retain_log(common_position);
  if (common_position == from_proto(backup_state.summary().position())) co_return common_position;
  pb::Replicate truncation;
  *truncation.mutable_truncate_after() = to_proto(common_position);
  sender_->send(std::move(truncation));
  const Status truncated = co_await sender_->wait_until_acknowledged();
  if (!truncated && !is_retryable(truncated.error())) progress_.require_rebuild(RebuildNeed::kFull);
  CO_RETURN_IF_ERROR(truncated);
  co_return common_position;
}

Task<Result<StreamPosition>> BackupLink::rebuild_backup(const pb::StartSession::Reply& backup_state) {
  TIDEMARK_PROBE("copy_rebuilt_from_snapshot");
  const bool has_valid_layers = progress_.get_rebuild_need() == RebuildNeed::kIncremental && !backup_state.is_damaged();
  progress_.begin_rebuild();
  // The backup keeps its data if this copy cannot be a source.
  CO_RETURN_IF_ERROR(co_await open_snapshot({}));
  BeginRebuild::Base base = BeginRebuild::BASE_NONE;
  if (contains_snapshot_source(store_, backup_state.unfinished_snapshot())) {
    base = BeginRebuild::BASE_UNFINISHED_SNAPSHOT;
  } else if (has_valid_layers) {
    base = BeginRebuild::BASE_OWN_LAYERS;
  }
  transfer_->set_priority(has_valid_layers ? pb::AdmitTransfer::PRIORITY_CHANGED_BLOCKS
                                           : pb::AdmitTransfer::PRIORITY_SNAPSHOT);
  CO_RETURN_IF_ERROR(co_await wait_for_admission());
  Status begun = co_await begin_rebuild(base);
  if (has_error_code(begun, ErrorCode::kTrimmed)) begun = co_await begin_rebuild(BeginRebuild::BASE_NONE);
  CO_RETURN_IF_ERROR(begun);

  share_.restart_interval(context_.get_time());
  CO_RETURN_IF_ERROR(co_await send_snapshot_chunks());
  pb::Replicate message;
  message.mutable_finish_rebuild()->set_history_id(window_.history_id);
  CO_ASSIGN_OR_RETURN(const pb::Replicate::Reply reply, co_await sender_->send_alone(std::move(message)));
  co_return from_proto(reply.position());
}

Task<Status> BackupLink::wait_for_admission() {
  while (sender_->get_status() && transfer_->is_waiting()) co_await window_.changed.wait();
  co_return sender_->get_status();
}

Task<Status> BackupLink::open_snapshot(std::string resume_token) {
  const auto open = [resume_token](CopyFiles& files) { return files.get_journal().open_snapshot(resume_token); };
  CO_ASSIGN_OR_RETURN(snapshot_, co_await store_.run_with_files(open));
  co_return Status();
}

pb::SnapshotSource BackupLink::describe_snapshot_source() {
  pb::SnapshotSource source;
  source.set_history_id(window_.history_id);
  *source.mutable_summary() = copy_summary_suffix(window_.committed, kMaximumGsn);
  return source;
}

Task<Status> BackupLink::begin_rebuild(BeginRebuild::Base base) {
  pb::Replicate message;
  message.mutable_begin_rebuild()->set_base(base);
  *message.mutable_begin_rebuild()->mutable_source() = describe_snapshot_source();
  CO_ASSIGN_OR_RETURN(const pb::Replicate::Reply reply, co_await sender_->send_alone(std::move(message)));
  spdlog::info("rebuild_started stream={} backup={} base={}", format_id(context_.identity.stream_id), backup_,
               BeginRebuild::Base_Name(base));
  co_return co_await open_snapshot(reply.resume_token());
}

Task<Status> BackupLink::send_snapshot_chunks() {
  using Progress = SnapshotReader::Progress;
  std::optional<Gsn> described_gsn;
  bool may_finish = false;
  for (snapshot_progress_ = Progress::kScanning; snapshot_progress_ != Progress::kFinished;) {
    CO_RETURN_IF_ERROR(co_await wait_for_admission());
    CO_RETURN_IF_ERROR(co_await sender_->wait_for_room());
    if (snapshot_progress_ == Progress::kCurrent && !may_finish) {
      // The whole log is retained for the last round, which does not have to cover the backup's work on earlier ones.
      CO_RETURN_IF_ERROR(co_await sender_->wait_until_acknowledged());
      share_.restart_interval(context_.get_time());
      transfer_->retain_log(StreamPosition());
      transfer_->set_priority(pb::AdmitTransfer::PRIORITY_LOG);
      may_finish = true;
    }
    const auto read = [snapshot = snapshot_, may_finish](CopyFiles&) { return snapshot->read_chunk(may_finish); };
    Result<SnapshotReader::Chunk> result = co_await store_.run_with_files(read);
    if (has_error_code(result, ErrorCode::kIoError)) store_.handle_read_error(result.error());
    CO_ASSIGN_OR_RETURN(SnapshotReader::Chunk chunk, std::move(result));
    snapshot_progress_ = chunk.progress;
    pb::Replicate message;
    pb::Replicate::SnapshotChunk& header = *message.mutable_snapshot_chunk();
    if (!described_gsn || store_.get_trim_point() > *described_gsn) {
      *header.mutable_source() = describe_snapshot_source();
      described_gsn = from_proto(header.source().summary().highest_gsn());
    }
    const uint64_t chunk_bytes = chunk.bytes.size();
    sender_->send(std::move(message), {std::move(chunk.bytes)}, [this, chunk_bytes] { record_transfer(chunk_bytes); });
  }
  co_return Status();
}

Task<> BackupLink::synchronize_overlays(pb::StartSession::Reply backup_state) {
  if (const Status status = co_await copy_overlays(backup_state); !status) sender_->fail(status.error());
  window_.changed.notify_all();
}

Task<Status> BackupLink::copy_overlays(const pb::StartSession::Reply& backup_state) {
  OverlayTransfer transfer(context_, store_, window_, *sender_, backup_);
  auto lock = co_await window_.overlay_mutex.acquire();
  CO_RETURN_IF_ERROR(store_.check_ready());
  if (auto missing_states = list_missing_unlisted_overlays(store_, backup_state.overlays());
      progress_.is_member() && !missing_states.empty()) {
    CO_RETURN_IF_ERROR(co_await store_.write_overlays({}, 0, std::move(missing_states)));
    CO_RETURN_IF_ERROR(store_.check_ready());
  }
  if (transfer.select_overlays(backup_state.overlays())) {
    progress_.set_overlay_state(OverlayState::kCopying);
    lock = {};
    CO_RETURN_IF_ERROR(co_await transfer.copy_overlays());
    lock = co_await window_.overlay_mutex.acquire();
    CO_RETURN_IF_ERROR(store_.check_ready());
  }
  progress_.set_overlay_state(OverlayState::kEqual);
  sender_->send_overlay_states(transfer.list_final_states(), store_.get_overlay_version());
  co_return Status();
}

Task<Status> BackupLink::send_log(StreamPosition sent_position) {
  MonotonicTime send_time = context_.get_time() - kHeartbeatInterval;
  while (true) {
    CO_RETURN_IF_ERROR(sender_->get_status());
    if (const auto reason = progress_.is_member() ? std::nullopt : find_removal_reason()) {
      if (context_.appliance.membership.is_alive(backup_)) peer_.admission_delay.record_slow_copy(context_.get_time());
      co_return make_error(ErrorCode::kUnavailable, "the backup cannot join: {}", *reason);
    }
    if (transfer_) transfer_->retain_log(sent_position);
    const Duration heartbeat_delay = send_time +
                                     (window_.uncommitted_bytes == 0 ? kHeartbeatInterval : kBusyHeartbeatInterval) -
                                     context_.get_time();
    if (!sender_->has_room() || (!has_unsent_updates(sent_position) && heartbeat_delay > 0us)) {
      co_await wait_for_signal(context_.runtime, window_.changed,
                               heartbeat_delay > 0us ? heartbeat_delay : kFullWindowPollInterval);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::vector<Batch> batches, co_await read_next_batches(sent_position));
    if (!batches.empty()) sent_position = batches.back().get_header().get_position();
    send_batches(batches, sent_position);
    send_time = context_.get_time();
  }
}

bool BackupLink::has_unsent_updates(StreamPosition sent_position) const {
  if (progress_.has_joined()) {
    return sent_position < store_.get_tail_position() || progress_.get_sent_barrier() < window_.requested_barrier ||
           has_unsent_slow_verdict();
  }
  if (transfer_->is_waiting()) return false;
  const bool may_join =
      progress_.get_overlay_state() == OverlayState::kEqual && (progress_.is_member() || get_join_delay() == 0us);
  return may_join || sent_position < window_.get_committed_position();
}

Task<Result<std::vector<Batch>>> BackupLink::read_next_batches(StreamPosition after) {
  if (after >= window_.get_committed_position()) {
    record_head_reached();
    co_return progress_.has_joined() ? list_uncommitted_batches(after) : std::vector<Batch>();
  }
  if (is_required() || !(transfer_->is_waiting() || transfer_->is_backup_log_full()))
    co_return co_await read_committed_batches(after);
  co_await sleep_for(context_.runtime, kPausedPollInterval);
  co_return std::vector<Batch>();
}

Task<Result<std::vector<Batch>>> BackupLink::read_committed_batches(StreamPosition after) {
  TIDEMARK_PROBE("copy_caught_up_from_log");
  const StreamPosition committed_position = window_.get_committed_position();
  const uint64_t message_bytes = is_required() ? SessionSender::kMessageBytes : transfer_->get_message_bytes();
  auto batches = co_await store_.run_with_files(
      [after, message_bytes](CopyFiles& files) { return files.get_journal().read_batches(after, message_bytes); });
  unreadable_log_gsn_ = has_error_code(batches, ErrorCode::kCorruption) ? store_.find_unreadable_log_gsn(after) : Gsn();
  if (has_error_code(batches, ErrorCode::kIoError)) store_.handle_read_error(batches.error());
  if (has_error_code(batches, ErrorCode::kTrimmed)) {
    TIDEMARK_PROBE("copy_behind_trim_point");
    progress_.require_rebuild(RebuildNeed::kIncremental);
  }
  if (!batches) co_return batches;
  if (batches->empty()) co_return make_error(ErrorCode::kInternal, "the log ends at position={}", after);
  if (!catch_up_start_time_) catch_up_start_time_ = context_.get_time();
  if (batches->back().get_header().get_position() >= committed_position) {
    // Commits now wait for the backup, because it would otherwise stay one read behind for as long as the load lasts.
    record_head_reached();
  } else if (!is_required() && context_.get_time() - *catch_up_start_time_ > kUnqueuedCatchUpDuration) {
    transfer_->set_priority(pb::AdmitTransfer::PRIORITY_LOG);
  }
  co_return batches;
}

void BackupLink::record_head_reached() {
  unreadable_log_gsn_ = {};
  if (progress_.has_joined()) return;
  catch_up_start_time_.reset();
  transfer_->set_priority(std::nullopt);
  share_.record_head_reached();
  if (!progress_.is_member() && get_join_delay() > 0us &&
      detector_.get_reply_latency(context_.get_time()) > kMaximumAdmissionLatency)
    return;
  progress_.record_head_reached(context_.get_time(), get_join_delay());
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
  if (!context_.appliance.membership.is_disconnected_from_etcd(backup_)) return;
  pb::StreamRetention retention = context_.get_stream_retention();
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
  if (acknowledgement.barrier > 0) transfer_.reset();
  *append.mutable_committed_gsn() = to_proto(store_.get_committed_gsn());
  append.set_is_current(acknowledgement.barrier > 0);
  sent_condition_ = get_primary_condition();
  append.set_primary_condition(sent_condition_);
  append.set_is_commit_late(is_current() && is_commit_late());
  append.set_log_limit_bytes(window_.log_limit_bytes);
  append.set_was_backup_slow(get_admission_delay() > 0us);
  forward_retention(append);

  const uint64_t payload_bytes = get_total_size(payload);
  const MonotonicTime send_time = context_.get_time();
  detector_.record_message(send_time);
  sender_->send(std::move(message), std::move(payload), [this, acknowledgement, payload_bytes, send_time] {
    detector_.record_reply(send_time, context_.get_time(), acknowledgement.barrier > 0 ? payload_bytes : 0,
                           observe_speeds());
    record_transfer(payload_bytes);
    record_reply(acknowledgement);
  });
}

void BackupLink::record_reply(BackupProgress::Acknowledgement acknowledgement) {
  const bool was_current = is_current();
  progress_.record_reply(context_.get_time(), acknowledgement);
  context_.log_changed.notify_all();
  if (is_current() && !was_current) {
    snapshot_.reset();
    context_.control_changed.notify_all();
  } else if (is_backup_slow()) {
    TIDEMARK_PROBE("copy_slow_backup_detected");
    peer_.admission_delay.record_slow_copy(context_.get_time());
    context_.control_changed.notify_all();
  }
}

}  // namespace tidemark
