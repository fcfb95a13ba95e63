#include "recovery/backup_session.h"

namespace tidemark {
namespace {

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

BackupSession::BackupSession(CopyContext& context, CopyStore& store, CopyMaintenance& maintenance, bool& is_reconciled,
                             const pb::StartSession& request)
    : context_(context),
      store_(store),
      maintenance_(maintenance),
      is_reconciled_(is_reconciled),
      view_(request.view()),
      session_number_(request.session_number()) {
  start_reply_.set_session_id(context.runtime.generate_random());
  start_reply_.set_supports_lost_data(true);
  start_reply_.set_supports_live_snapshot(true);
  if (!store.is_ready()) return;
  start_reply_.set_history_id(store.get_progress().history_id());
  *start_reply_.mutable_summary() = store.copy_tail_suffix();
  start_reply_.set_is_damaged(store.get_damage() || store.lacks_revert_target());
  start_reply_.set_exact_overlay_version(store.get_exact_overlay_version());
  for (pb::OverlayId& overlay_id : store.get_files().list_overlays()) {
    *start_reply_.add_overlays() = std::move(overlay_id);
  }
}

std::string BackupSession::describe_problem() const {
  if (failure_) return failure_->message;
  if (is_current_) return "";
  return fmt::format("{}: {} received", store_.is_ready() ? "catching up" : "rebuilding", format_size(received_bytes_));
}

Task<ReplyResult<pb::Replicate>> BackupSession::replicate(pb::Replicate request, Buffer payload) {
  co_return co_await run_in_scope(tasks_, apply_in_order(std::move(request), std::move(payload)));
}

Task<ReplyResult<pb::Replicate>> BackupSession::apply_in_order(pb::Replicate request, Buffer payload) {
  const uint64_t index = request.index();
  const MonotonicTime start_time = context_.get_time();
  const bool is_commit = is_current_ && std::ranges::any_of(request.append().batch_bytes(), [](uint32_t batch_bytes) {
                           return batch_bytes > sizeof(BatchHeader);
                         });
  if (!co_await wait_until(context_.runtime, applied_, kCopyCallTimeout, [&] {
        return failure_ || index < next_index_ || (index == next_index_ && !is_applying_);
      })) {
    co_return make_error(ErrorCode::kUnavailable, "message index={} is waiting for index={}", index, next_index_);
  }
  if (!failure_ && index == next_index_) {
    is_applying_ = true;
    received_bytes_ += payload.size();
    ConnectionTable& connections = store_.get_connections();
    for (const pb::ConnectionChange& change : request.connection_changes()) connections.apply_change(change);
    if (const Status status = co_await apply_operation(request, std::move(payload)); !status) failure_ = status.error();
    connections.set_matches_overlays(is_current_ && !failure_);
    is_applying_ = false;
    ++next_index_;
    applied_.notify_all();
  }
  if (failure_) co_return std::unexpected(*failure_);
  CO_RETURN_IF_ERROR(co_await store_.wait_for_appends());
  if (is_commit) context_.resources.record_commit(start_time);
  // A pending takeover would remove the primary with its witness, and has a checkpoint from before this message.
  if (is_current_ && context_.replaced_set_revision == context_.get_copy_set().revision) {
    context_.witness.record_commit(store_.get_progress().history_id(), view_, store_.get_durable_position());
  }
  co_return build_reply();
}

pb::Replicate::Reply BackupSession::build_reply() {
  const CopyMaintenance::LogSize log_size = maintenance_.get_recent_log_size();
  pb::Replicate::Reply reply;
  *reply.mutable_position() = to_proto(store_.get_durable_position());
  reply.set_trim_backlog_bytes(log_size.backlog_bytes);
  reply.set_log_bytes(log_size.total_bytes);
  reply.set_has_slow_commits(context_.resources.has_slow_commits());
  return reply;
}

Task<Status> BackupSession::apply_operation(const pb::Replicate& request, Buffer payload) {
  switch (request.operation_case()) {
    case pb::Replicate::kAppend:
      co_return co_await append_batches(request.append(), std::move(payload));
    case pb::Replicate::kTruncateAfter:
      TIDEMARK_PROBE("copy_divergent_tail_truncated");
      co_return co_await store_.truncate(from_proto(request.truncate_after()));
    case pb::Replicate::kOverlayUpdate:
      co_return co_await update_overlays(request.overlay_update(), std::move(payload));
    case pb::Replicate::kBeginRebuild:
      co_return co_await begin_rebuild();
    case pb::Replicate::kSnapshotChunk:
      CO_RETURN_IF_ERROR(check_free_space(true));
      co_return co_await store_.write_snapshot_chunk(std::move(payload));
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
  // A damaged backup ends its session once the primary can serve as the source of a rebuild.
  is_takeover_requested_ = append.requests_takeover();
  if (store_.get_damage() && !is_takeover_requested_) co_return std::unexpected(*store_.get_damage());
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
  if (!append.is_current() || is_current_) co_return Status();

  CO_RETURN_IF_ERROR(co_await store_.wait_for_appends());
  CO_RETURN_IF_ERROR(co_await store_.discard_previous_copy());
  CO_RETURN_IF_ERROR(co_await store_.store_state(view_));
  is_current_ = is_reconciled_ = true;
  current_since_ = context_.get_time();
  context_.report_state.mark_changed();
  co_return Status();
}

Task<Status> BackupSession::update_overlays(const pb::OverlayUpdate& update, Buffer payload) {
  if (!payload.empty()) CO_RETURN_IF_ERROR(check_free_space(true));
  std::vector<OverlayWrite> writes;
  for (const pb::OverlayUpdate::Write& write : update.writes()) {
    CO_RETURN_IF_ERROR(validate_name("image", write.overlay().image_id()));
    CO_ASSIGN_OR_RETURN(Buffer data, take_prefix(payload, write.is_zeros() ? 0 : write.extent().length()));
    writes.push_back({write.overlay(), from_proto(write.extent()), std::move(data)});
  }
  CO_RETURN_IF_ERROR(co_await store_.write_overlays(std::move(writes), update.version()));
  if (update.must_flush() && is_current_) co_return co_await store_.store_state(view_);
  co_return Status();
}

Task<Status> BackupSession::begin_rebuild() {
  is_reconciled_ = false;
  CO_RETURN_IF_ERROR(co_await store_.set_aside());
  co_return co_await store_.begin_snapshot();
}

Task<Status> BackupSession::finish_rebuild(uint64_t history_id) {
  // The snapshot may hold pins that this appliance's mirror lacks, and maintenance would release those.
  CO_RETURN_IF_ERROR(co_await context_.appliance.mirror.synchronize());
  co_return co_await store_.finish_creation(history_id);
}

}  // namespace tidemark
