#include "recovery/replication/backup_session.h"

namespace tidemark {
namespace {

// Exceeds the interval between the messages of a session.
constexpr Duration kSlowReportLifetime = 10s;

// Removes the first `length` bytes from `payload` and returns them.
Result<Buffer> take_prefix(Buffer& payload, uint64_t length) {
  if (length > payload.size()) {
    return make_error(ErrorCode::kInvalidArgument, "length={} exceeds payload_bytes={}", length, payload.size());
  }
  Buffer prefix = payload.get_slice(0, length);
  payload = payload.get_suffix(length);
  return prefix;
}

}  // namespace

BackupSession::BackupSession(CopyContext& context, CopyStore& store, CopyMaintenance& maintenance, CopyRole& role,
                             const pb::StartSession& request)
    : context_(context),
      store_(store),
      maintenance_(maintenance),
      role_(role),
      view_(request.view()),
      session_number_(request.session_number()) {
  start_reply_.set_session_id(context.runtime.generate_random());
  *start_reply_.mutable_unfinished_snapshot() = store.get_unfinished_snapshot();
  if (!store.is_ready()) return;
  start_reply_.set_history_id(store.get_progress().history_id());
  *start_reply_.mutable_summary() = store.copy_tail_suffix();
  start_reply_.set_is_damaged(store.get_damage() || store.lacks_revert_target() || store.has_unreadable_sectors());
  for (pb::OverlayState& state : store.get_files().get_overlays().list_states())
    *start_reply_.add_overlays() = std::move(state);
}

void BackupSession::change_state(State state) {
  TIDEMARK_CHECK(state_ < State::kCurrent || state == State::kFailed, "state={} cannot change to next_state={}",
                 std::to_underlying(state_), std::to_underlying(state));
  state_ = state;
}

Status BackupSession::check_operation_allowed(pb::Replicate::OperationCase operation) const {
  bool is_allowed = state_ != State::kRebuilding;
  if (operation == pb::Replicate::kTruncateAfter) is_allowed = state_ == State::kCatchingUp;
  if (operation == pb::Replicate::kBeginRebuild) is_allowed = state_ != State::kCurrent;
  if (operation == pb::Replicate::kSnapshotChunk || operation == pb::Replicate::kFinishRebuild) {
    is_allowed = state_ == State::kRebuilding;
  }
  if (is_allowed) return {};
  return make_error(ErrorCode::kFailedPrecondition, "operation={} is not allowed in session state={}",
                    static_cast<int>(operation), std::to_underlying(state_));
}

bool BackupSession::exceeds_log_limit() const {
  return log_limit_bytes_ != 0 && maintenance_.measure_log().total_bytes > log_limit_bytes_;
}

std::string BackupSession::describe_problem() const {
  if (state_ == State::kFailed) return failure_.message;
  if (state_ == State::kCurrent) return "";
  return fmt::format("{}: {} received{}",
                     state_ == State::kRebuilding || !store_.is_ready() ? "rebuilding" : "catching up",
                     format_size(received_bytes_),
                     context_.resources.was_slow() ? "; its disk or link was too slow for the load" : "");
}

Task<ReplyResult<pb::Replicate>> BackupSession::replicate(pb::Replicate request, Buffer payload) {
  Runtime& runtime = context_.runtime;  // The session can end during the request.
  const MonotonicTime arrival_time = runtime.get_monotonic_time();
  auto reply = co_await run_in_scope(tasks_, apply_in_order(std::move(request), std::move(payload)));
  if (reply) reply->set_backup_duration_us((runtime.get_monotonic_time() - arrival_time) / 1us);
  co_return reply;
}

Task<ReplyResult<pb::Replicate>> BackupSession::apply_in_order(pb::Replicate request, Buffer payload) {
  const uint64_t index = request.index();
  const MonotonicTime arrival_time = context_.get_time();
  if (!co_await wait_until(context_.runtime, applied_, kCopyCallTimeout, [&] {
        return state_ == State::kFailed || index < applied_count_ ||
               (index == applied_count_ && index == started_count_);
      })) {
    co_return make_error(ErrorCode::kUnavailable, "message index={} is waiting for index={}", index, applied_count_);
  }
  const MonotonicTime complete_time = last_arrival_time_ = std::max(last_arrival_time_, arrival_time);
  if (state_ != State::kFailed && index == started_count_) {
    ++started_count_;
    received_bytes_ += payload.size();
    ConnectionTable& connections = store_.get_connections();
    for (const pb::ConnectionChange& change : request.connection_changes()) connections.apply_change(change);
    if (const Status status = co_await apply_operation(request, std::move(payload)); !status) {
      failure_ = status.error();
      change_state(State::kFailed);
    }
    connections.set_matches_overlays(is_current());
    ++applied_count_;
    applied_.notify_all();
  }
  if (state_ == State::kFailed) co_return std::unexpected(failure_);
  const bool was_current = is_current();
  CO_RETURN_IF_ERROR(co_await store_.wait_for_appends());
  // A pending takeover would remove the primary with its commit marker, and has a checkpoint from before this message.
  if (was_current && context_.replaced_set_revision == context_.get_copy_set().revision) {
    context_.commit_marker.record_commit(store_.get_progress().history_id(), view_, store_.get_durable_position());
  }
  pb::Replicate::Reply reply = build_reply();
  reply.set_write_duration_us((context_.get_time() - complete_time) / 1us);
  co_return reply;
}

pb::Replicate::Reply BackupSession::build_reply() {
  const CopyMaintenance::LogSize log_size = maintenance_.get_recent_log_size();
  pb::Replicate::Reply reply;
  *reply.mutable_position() = to_proto(store_.get_durable_position());
  reply.set_trim_backlog_bytes(log_size.backlog_bytes);
  reply.set_awaits_thinning(log_size.awaits_thinning);
  reply.set_log_bytes(log_size.total_bytes);
  reply.set_write_latency_us(store_.get_write_latency().count());
  reply.set_throughput_ratio(context_.resources.throughput.get_ratio(context_.get_time()));
  reply.set_was_slow(context_.resources.was_slow());
  if (state_ == State::kRebuilding) reply.set_resume_token(resume_token_);
  return reply;
}

Task<Status> BackupSession::apply_operation(const pb::Replicate& request, Buffer payload) {
  CO_RETURN_IF_ERROR(check_operation_allowed(request.operation_case()));
  switch (request.operation_case()) {
    case pb::Replicate::kAppend:
      co_return co_await append_batches(request.append(), std::move(payload));
    case pb::Replicate::kTruncateAfter:
      TIDEMARK_PROBE("copy_divergent_tail_truncated");
      co_return co_await store_.truncate(from_proto(request.truncate_after()));
    case pb::Replicate::kOverlayUpdate:
      co_return co_await update_overlays(request.overlay_update(), std::move(payload));
    case pb::Replicate::kBeginRebuild:
      co_return co_await begin_rebuild(request.begin_rebuild());
    case pb::Replicate::kSnapshotChunk:
      CO_RETURN_IF_ERROR(check_free_space(true));
      co_return co_await store_.write_snapshot_chunk(request.snapshot_chunk(), std::move(payload));
    case pb::Replicate::kFinishRebuild:
      co_return co_await finish_rebuild(request.finish_rebuild().history_id());
    case pb::Replicate::OPERATION_NOT_SET:
      break;
  }
  co_return make_error(ErrorCode::kIncompatibleVersion, "Replicate has no operation that this version knows");
}

Status BackupSession::check_free_space(bool has_records) const {
  if (context_.resources.has_space_for_batch(has_records)) return {};
  TIDEMARK_PROBE("copy_backup_disk_full");
  return make_error(ErrorCode::kNoSpace, "the disk of appliance={} is full", context_.get_appliance_name());
}

Task<Status> BackupSession::append_batches(const pb::Replicate::Append& append, Buffer payload) {
  if (primary_condition_ != append.primary_condition()) context_.control_changed.notify_all();
  primary_condition_ = append.primary_condition();
  is_commit_late_ = append.is_commit_late();
  log_limit_bytes_ = append.log_limit_bytes();
  if (append.retention().revision() > context_.forwarded_retention.revision()) {
    context_.forwarded_retention = append.retention();
    context_.log_changed.notify_all();
  }
  if (append.is_commit_late()) context_.resources.transfer_queue.record_late_commit(context_.get_time());
  if (append.was_backup_slow()) context_.resources.slow_expiry_time = context_.get_time() + kSlowReportLifetime;
  // A damaged backup ends its session once the primary can serve as the source of a rebuild.
  if (store_.get_damage() && primary_condition_ != pb::PRIMARY_CONDITION_STORAGE_FAULT) {
    co_return std::unexpected(*store_.get_damage());
  }
  for (const uint32_t batch_bytes : append.batch_bytes()) {
    CO_ASSIGN_OR_RETURN(Buffer bytes, take_prefix(payload, batch_bytes));
    CO_ASSIGN_OR_RETURN(Batch batch, Batch::parse(std::move(bytes)));
    // A failover needs its revert, which is a batch of its own.
    const bool has_writes =
        batch.get_header().record_count > 0 && batch.get_record_header(0).type != RecordType::kRevert;
    CO_RETURN_IF_ERROR(check_free_space(has_writes));
    CO_RETURN_IF_ERROR(store_.append(std::move(batch)));
  }
  store_.set_committed_gsn(from_proto(append.committed_gsn()));
  if (!append.is_current() || is_current()) co_return Status();

  CO_RETURN_IF_ERROR(co_await store_.wait_for_appends());
  CO_RETURN_IF_ERROR(co_await store_.discard_previous_copy());
  CO_RETURN_IF_ERROR(co_await store_.persist_state(view_));
  change_state(State::kCurrent);
  role_.become_current_backup(view_);
  current_since_ = context_.get_time();
  context_.report_state.mark_changed();
  co_return Status();
}

Task<Status> BackupSession::update_overlays(const pb::OverlayUpdate& update, Buffer payload) {
  if (!payload.empty()) CO_RETURN_IF_ERROR(check_free_space(true));
  CO_ASSIGN_OR_RETURN(std::vector<OverlayWrite> writes, decode_overlay_writes(update.writes(), std::move(payload)));
  for (const pb::OverlayState& state : update.states())
    CO_RETURN_IF_ERROR(validate_name("image", state.id().image_id()));
  CO_RETURN_IF_ERROR(co_await store_.write_overlays(std::move(writes), update.version(),
                                                    {update.states().begin(), update.states().end()}));
  if (update.must_flush() && is_current()) co_return co_await store_.persist_state(view_);
  co_return Status();
}

Task<Status> BackupSession::begin_rebuild(pb::Replicate::BeginRebuild request) {
  change_state(State::kRebuilding);
  role_.mark_unreconciled();
  CO_ASSIGN_OR_RETURN(resume_token_, co_await store_.begin_snapshot(std::move(request)));
  co_return Status();
}

Task<Status> BackupSession::finish_rebuild(uint64_t history_id) {
  // The snapshot may hold pins that this appliance's mirror lacks, and maintenance would release those.
  CO_RETURN_IF_ERROR(co_await context_.appliance.mirror.synchronize());
  CO_RETURN_IF_ERROR(co_await store_.finish_creation(history_id));
  change_state(State::kCatchingUp);
  co_return Status();
}

}  // namespace tidemark
