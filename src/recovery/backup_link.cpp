#include "recovery/backup_link.h"

#include "base/log.h"
#include "protocol/stream_summary.h"
#include "recovery/overlay_transfer.h"

namespace tidemark {
namespace {

// Longer than the interval of an idle stream's watermarks, which then replace the heartbeats.
constexpr Duration kHeartbeatInterval = 600ms;
// A required backup is removed after this long without an acknowledgement...
constexpr Duration kStallTimeout = 3s;
// ...or after this long if it also fails the failure detector, or this long after its session has failed.
constexpr Duration kDeadBackupTimeout = 250ms;
constexpr Duration kReconnectTimeout = 500ms;
constexpr Duration kMinimumRetryDelay = 20ms;
constexpr Duration kMaximumRetryDelay = 2s;
constexpr Duration kStableSessionDuration = 10s;
constexpr uint64_t kMessageBytes = 4 * kMebibyte;
// A paused catch-up sends empty messages at this interval, whose replies tell when to continue.
constexpr Duration kPausedPollInterval = 20ms;

}  // namespace

bool is_unfit_as_primary(const CopyContext& context, const CopyStore& store) {
  return context.resources.is_disk_full || store.get_damage() || store.is_append_stalled();
}

BackupLink::BackupLink(CopyContext& context, CopyStore& store, ReplicationWindow& window, uint64_t& session_counter,
                       std::string backup, bool is_member)
    : context_(context),
      store_(store),
      window_(window),
      session_counter_(session_counter),
      backup_(std::move(backup)),
      is_member_(is_member),
      last_progress_time_(context.get_time()) {
  tasks_.spawn(run());
}

void BackupLink::set_member(bool is_member) {
  if (std::exchange(is_member_, is_member) == is_member || is_member) return;
  if (is_joining_) sender_->fail({ErrorCode::kUnavailable, "the backup has left the in-sync set"});
  context_.log_changed.notify_all();
}

std::optional<std::string> BackupLink::find_removal_reason() const {
  if (!is_required()) return std::nullopt;
  const MonotonicTime now = context_.get_time();
  const Duration silence = now - last_progress_time_;
  if (needs_rebuild_) return "it needs a rebuild";
  if (silence > kDeadBackupTimeout && !context_.appliance.membership.is_alive(backup_)) return "it is unreachable";
  if (failure_time_ && now - *failure_time_ > kReconnectTimeout) return last_error_;
  if (silence > kStallTimeout) return fmt::format("it has not been current for {}", format_duration(silence));
  return std::nullopt;
}

void BackupLink::record_append(uint64_t appended_bytes) {
  if (pacer_) pacer_->record_append(appended_bytes);
}

bool BackupLink::update_priority() { return pacer_ && !is_required() && pacer_->update_priority(); }

void BackupLink::record_log_pressure(bool lacks_log_space) {
  if (pacer_) pacer_->record_log_pressure(lacks_log_space);
}

bool BackupLink::should_pause_catch_up() const {
  if (!pacer_ || is_required() || !store_.is_ready()) return false;
  // The backup's log keeps the size bound too.
  if (backup_log_size_.backlog_bytes != 0 &&
      backup_log_size_.total_bytes > store_.get_files().get_journal().get_usage().log_bytes) {
    return true;
  }
  return pacer_->should_pause_transfer(sender_->has_payload_in_flight());
}

void BackupLink::record_reply(const pb::Replicate::Reply& reply) {
  backup_log_size_ = {.total_bytes = reply.log_bytes(), .backlog_bytes = reply.trim_backlog_bytes()};
  if (pacer_) pacer_->record_reply(reply);
}

void BackupLink::forward_overlay_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush) {
  if (phase_ == Phase::kOverlays) sender_->send_overlay_update(writes, 0, false);
  if (phase_ == Phase::kLog) sender_->send_overlay_update(writes, version, must_flush);
}

void BackupLink::forward_connection_change(const pb::ConnectionChange& change) {
  if (sender_) sender_->queue_connection_change(change);
}

Task<> BackupLink::run() {
  while (true) {
    if (!context_.appliance.membership.is_alive(backup_)) {
      retry_delay_ = {};
      co_await wait_for_signal(context_.runtime, context_.control_changed, kMaximumRetryDelay);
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
  if (error.message != last_error_) {
    spdlog::info("backup_session_ended stream={} backup={} error={}", format_id(context_.identity.stream_id), backup_,
                 error.message);
  }
  last_error_ = error.message;
  if (!failure_time_) failure_time_ = context_.get_time();
  phase_ = Phase::kIdle;
  is_joining_ = false;
  sent_barrier_ = 0;
  acknowledgement_ = {};
  backup_log_size_ = {};
  rebuild_slot_.reset();
  pacer_.reset();
  sender_.reset();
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
  supports_lost_data_ = backup_state.supports_lost_data();
  sender_.emplace(context_, backup_, backup_state.session_id(), window_.changed);
  for (const pb::ConnectionChange& change : store_.get_connections().build_snapshot())
    forward_connection_change(change);
  pacer_.emplace(context_, store_, delay_budget_);
  CO_ASSIGN_OR_RETURN(const StreamPosition position, co_await align_log(backup_state));
  if (rebuild_slot_) backup_state.Clear();
  // Trimming does not wait for the overlays, so a copy outside the set receives the log meanwhile.
  TaskScope overlay_transfer;
  overlay_transfer.spawn(synchronize_overlays(std::move(backup_state)));
  if (is_member_) co_await overlay_transfer.wait_until_empty();
  co_return co_await send_log(position);
}

Task<Result<StreamPosition>> BackupLink::align_log(const pb::StartSession::Reply& backup_state) {
  const std::optional<StreamPosition> common_position = find_common_position(store_.get_tail(), backup_state.summary());
  const bool has_history = backup_state.history_id() == window_.history_id && common_position;
  if (needs_rebuild_ || !has_history || (backup_state.is_damaged() && !is_unfit_as_primary(context_, store_))) {
    needs_rebuild_ = true;
    // A member could still take over, so its data is deleted only after it has left the set.
    if (is_member_) co_return make_error(ErrorCode::kUnavailable, "the backup must leave the set before its rebuild");
    if (!backup_state.supports_live_snapshot()) {
      co_return make_error(ErrorCode::kIncompatibleVersion, "appliance={} must be upgraded to be rebuilt", backup_);
    }
    co_return co_await send_snapshot();
  }
  pacer_->hold_log(common_position);
  if (*common_position != from_proto(backup_state.summary().position())) {
    pb::Replicate truncation;
    *truncation.mutable_truncate_after() = to_proto(*common_position);
    sender_->send(std::move(truncation));
    const Status truncated = co_await sender_->wait_until_acknowledged();
    needs_rebuild_ = !truncated && !is_retryable(truncated.error());
    CO_RETURN_IF_ERROR(truncated);
  }
  co_return *common_position;
}

template <typename Function, typename T>
Task<T> BackupLink::read_history(Function read) {
  T result = co_await store_.run_with_files(std::move(read));
  if (has_error_code(result, ErrorCode::kCorruption)) store_.set_blocks_backup(true);
  if (!store_.is_ready() || !store_.get_files().get_journal().has_lost_data() || supports_lost_data_) co_return result;
  co_return make_error(ErrorCode::kIncompatibleVersion, "appliance={} must be upgraded to store lost blocks", backup_);
}

Task<Result<StreamPosition>> BackupLink::send_snapshot() {
  TIDEMARK_PROBE("copy_rebuilt_from_snapshot");
  rebuild_slot_ = co_await context_.resources.rebuild_slots.acquire();
  CO_ASSIGN_OR_RETURN(std::shared_ptr<SnapshotReader> snapshot,
                      co_await read_history([](CopyFiles& files) { return files.get_journal().open_snapshot(); }));
  pb::Replicate message;
  message.mutable_begin_rebuild();
  sender_->send(message);
  CO_RETURN_IF_ERROR(co_await send_snapshot_chunks(std::move(snapshot)));
  pacer_->finish_snapshot();
  CO_RETURN_IF_ERROR(co_await sender_->wait_until_acknowledged());
  message.mutable_finish_rebuild()->set_history_id(window_.history_id);
  StreamPosition position;
  sender_->send(message, {},
                [&position](const pb::Replicate::Reply& reply) { position = from_proto(reply.position()); });
  CO_RETURN_IF_ERROR(co_await sender_->wait_until_acknowledged());
  needs_rebuild_ = false;
  co_return position;
}

Task<Status> BackupLink::send_snapshot_chunks(std::shared_ptr<SnapshotReader> snapshot) {
  using Progress = SnapshotReader::Progress;
  pb::Replicate message;
  message.mutable_snapshot_chunk();
  for (Progress progress = Progress::kScanning; progress != Progress::kFinished;) {
    CO_RETURN_IF_ERROR(co_await sender_->wait_for_room());
    while (should_pause_catch_up() && sender_->get_status()) co_await sleep_for(context_.runtime, kPausedPollInterval);
    // The last changes are sent while the whole log is held, so that no more follow them.
    const bool may_finish =
        pacer_->hold_log(progress == Progress::kScanning ? std::nullopt : std::optional(StreamPosition()));
    if (progress == Progress::kCurrent && !may_finish) co_await sleep_for(context_.runtime, kPausedPollInterval);
    CO_ASSIGN_OR_RETURN(SnapshotReader::Chunk chunk, co_await read_history([snapshot, may_finish](CopyFiles&) {
                          return snapshot->read_chunk(may_finish);
                        }));
    const bool was_scanning = std::exchange(progress, chunk.progress) == Progress::kScanning;
    pacer_->record_transfer(chunk.bytes.size());
    sender_->send(message, {std::move(chunk.bytes)}, [this](const auto& reply) { record_reply(reply); });
    // The hold does not have to cover the backup's work on a full pipeline.
    if (was_scanning && progress != Progress::kScanning)
      CO_RETURN_IF_ERROR(co_await sender_->wait_until_acknowledged());
  }
  co_return Status();
}

Task<> BackupLink::synchronize_overlays(pb::StartSession::Reply backup_state) {
  if (const Status status = co_await copy_overlays(backup_state); !status) sender_->fail(status.error());
  window_.changed.notify_all();
}

Task<Status> BackupLink::copy_overlays(const pb::StartSession::Reply& backup_state) {
  {
    const auto lock = co_await window_.overlay_mutex.acquire();
    const bool is_equal = backup_state.exact_overlay_version() == store_.get_exact_overlay_version();
    phase_ = is_equal ? Phase::kLog : Phase::kOverlays;
    if (is_equal) co_return store_.check_ready();
  }
  OverlayTransfer transfer(context_, store_, window_, *sender_, backup_);
  CO_RETURN_IF_ERROR(co_await transfer.copy_overlays(backup_state.overlays()));
  const auto lock = co_await window_.overlay_mutex.acquire();
  phase_ = Phase::kLog;
  forward_overlay_update({}, store_.get_exact_overlay_version(), false);
  co_return Status();
}

Task<Status> BackupLink::send_log(StreamPosition sent_position) {
  pacer_->begin_log_replay();
  MonotonicTime heartbeat_time = context_.get_time();
  while (true) {
    CO_RETURN_IF_ERROR(sender_->get_status());
    if (const auto reason = find_removal_reason(); reason && !is_member_) {
      co_return make_error(ErrorCode::kUnavailable, "the backup cannot join: {}", *reason);
    }
    if (pacer_) pacer_->hold_log(sent_position);
    const Duration heartbeat_delay = heartbeat_time - context_.get_time();
    if (!sender_->has_room() || (!has_news(sent_position) && heartbeat_delay > 0us)) {
      co_await wait_for_signal(context_.runtime, window_.changed,
                               heartbeat_delay > 0us ? heartbeat_delay : kDeadBackupTimeout);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::vector<Batch> batches, co_await read_next_batches(sent_position));
    if (!batches.empty()) sent_position = batches.back().get_header().get_position();
    send_batches(batches, sent_position);
    heartbeat_time = context_.get_time() + kHeartbeatInterval;
  }
}

bool BackupLink::has_news(StreamPosition sent_position) const {
  if (phase_ != Phase::kLog) return sent_position < window_.get_committed_position();
  return sent_position < store_.get_tail_position() || sent_barrier_ < window_.requested_barrier;
}

Task<Result<std::vector<Batch>>> BackupLink::read_next_batches(StreamPosition after) {
  if (after >= window_.get_committed_position()) {
    co_return try_begin_joining() ? list_uncommitted_batches(after) : std::vector<Batch>();
  }
  if (!should_pause_catch_up()) co_return co_await read_committed_batches(after);
  co_await sleep_for(context_.runtime, kPausedPollInterval);
  co_return std::vector<Batch>();
}

Task<Result<std::vector<Batch>>> BackupLink::read_committed_batches(StreamPosition after) {
  TIDEMARK_PROBE("copy_caught_up_from_log");
  const StreamPosition committed_position = window_.get_committed_position();
  auto batches = co_await read_history(
      [after](CopyFiles& files) { return files.get_journal().read_batches(after, kMessageBytes); });
  if (has_error_code(batches, ErrorCode::kTrimmed)) {
    TIDEMARK_PROBE("copy_behind_trim_point");
    needs_rebuild_ = true;
  }
  if (!batches) co_return batches;
  if (batches->empty()) co_return make_error(ErrorCode::kInternal, "the log ends at position={}", after);
  // Commits now wait for the backup, because it would otherwise stay one read behind for as long as the load lasts.
  if (batches->back().get_header().get_position() >= committed_position) try_begin_joining();
  co_return batches;
}

bool BackupLink::try_begin_joining() {
  if (phase_ != Phase::kLog) return false;
  if (!is_required()) {
    last_progress_time_ = context_.get_time();
    failure_time_.reset();
  }
  is_joining_ = true;
  return true;
}

std::vector<Batch> BackupLink::list_uncommitted_batches(StreamPosition after) const {
  const auto get_position = [](const Batch& batch) { return batch.get_header().get_position(); };
  std::vector<Batch> batches;
  uint64_t total_bytes = 0;
  for (auto batch = std::ranges::upper_bound(window_.uncommitted_batches, after, {}, get_position);
       batch != window_.uncommitted_batches.end(); ++batch) {
    total_bytes += batch->get_bytes().size();
    if (total_bytes > kMessageBytes && !batches.empty()) break;
    batches.push_back(*batch);
  }
  return batches;
}

void BackupLink::send_batches(const std::vector<Batch>& batches, StreamPosition end_position) {
  pb::Replicate message;
  pb::Replicate::Append& append = *message.mutable_append();
  BufferChain payload;
  for (const Batch& batch : batches) {
    append.add_batch_bytes(batch.get_header().total_bytes);
    payload.push_back(batch.get_bytes());
  }
  const bool is_current = is_joining_ && end_position >= window_.get_committed_position();
  *append.mutable_committed_gsn() = to_proto(store_.get_committed_gsn());
  append.set_is_current(is_current);
  append.set_requests_takeover(is_unfit_as_primary(context_, store_));
  if (is_current) sent_barrier_ = window_.requested_barrier;

  if (pacer_) pacer_->record_transfer(get_total_size(payload));
  const Acknowledgement sent{end_position, sent_barrier_};
  sender_->send(std::move(message), std::move(payload), [this, sent](const auto& reply) {
    record_reply(reply);
    // Joining begins with a full pipeline, which a slow disk may need longer than kStallTimeout to write.
    if (is_joining_ && !is_member_) last_progress_time_ = context_.get_time();
    if (sent.barrier > 0) record_acknowledgement(sent);
    context_.log_changed.notify_all();
  });
}

void BackupLink::record_acknowledgement(Acknowledgement acknowledgement) {
  if (!is_current()) {
    store_.set_blocks_backup(false);
    rebuild_slot_.reset();
    pacer_.reset();
    delay_budget_ = DelayBudget(kInitialDelayCapacity);
    failure_time_.reset();
    context_.control_changed.notify_all();
  }
  acknowledgement_.position = std::max(acknowledgement_.position, acknowledgement.position);
  acknowledgement_.barrier = std::max(acknowledgement_.barrier, acknowledgement.barrier);
  last_progress_time_ = context_.get_time();
}

}  // namespace tidemark
