#include "recovery/replication/backup_session.h"

namespace tidemark {

BackupSession::BackupSession(HostedCopy& copy, CopyRetention& retention, CommitMarker& commit_marker,
                             const int64_t& replaced_set_revision, CopyStore& store, CopyMaintenance& maintenance,
                             const pb::StartSession& request, std::function<void()> on_current)
    : copy_(copy),
      retention_(retention),
      commit_marker_(commit_marker),
      replaced_set_revision_(replaced_set_revision),
      store_(store),
      maintenance_(maintenance),
      on_current_(std::move(on_current)),
      view_(request.view()),
      session_number_(request.session_number()) {
  start_reply_.set_session_id(copy.runtime.generate_random());
  start_reply_.set_is_suffix(store.is_suffix());
  start_reply_.set_is_blank(!store.has_data());
  if (!store.is_ready()) return;
  start_reply_.set_history_id(store.get_progress().history_id());
  *start_reply_.mutable_summary() = store.copy_tail_suffix();
  start_reply_.set_is_damaged(store.needs_rebuild());
}

void BackupSession::change_state(State state) {
  TIDEMARK_CHECK(state_ < State::kCurrent || state == State::kFailed, "state={} cannot change to next_state={}",
                 std::to_underlying(state_), std::to_underlying(state));
  state_ = state;
}

bool BackupSession::exceeds_log_limit() const {
  const CopyMaintenance::LogState log = maintenance_.measure_log();
  return log.append_bytes_per_second || (log_limit_bytes_ != 0 && log.retained_bytes > log_limit_bytes_);
}

std::string BackupSession::describe_problem() const {
  if (state_ == State::kFailed) return failure_.message;
  if (state_ == State::kCurrent) return "";
  return fmt::format("catching up: {} received{}", format_size(received_bytes_),
                     copy_.resources.overload.has_slow_verdict() ? "; its disk or link was too slow for the load" : "");
}

Task<ReplyResult<pb::Replicate>> BackupSession::replicate(pb::Replicate request, Buffer payload) {
  Runtime& runtime = copy_.runtime;  // The session can end during the request.
  const MonotonicTime arrival_time = runtime.get_monotonic_time();
  auto reply = co_await run_in_scope(tasks_, apply_in_order(std::move(request), std::move(payload)));
  if (reply) reply->set_backup_duration_us((runtime.get_monotonic_time() - arrival_time) / 1us);
  co_return reply;
}

Task<ReplyResult<pb::Replicate>> BackupSession::apply_in_order(pb::Replicate request, Buffer payload) {
  const uint64_t index = request.index();
  const MonotonicTime arrival_time = copy_.get_time();
  if (!co_await wait_until(copy_.runtime, applied_, kCopyCallTimeout, [&] {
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
    ++applied_count_;
    applied_.notify_all();
  }
  if (state_ == State::kFailed) co_return std::unexpected(failure_);
  const bool was_current = is_current();
  CO_RETURN_IF_ERROR(co_await store_.wait_for_appends());
  // A pending takeover would remove the primary with its commit marker, and has a checkpoint from before this message.
  if (was_current && replaced_set_revision_ == copy_.get_copy_set().revision) {
    commit_marker_.record_commit(store_.get_progress().history_id(), view_, store_.get_durable_position());
  }
  pb::Replicate::Reply reply = build_reply();
  reply.set_write_duration_us((copy_.get_time() - complete_time) / 1us);
  co_return reply;
}

pb::Replicate::Reply BackupSession::build_reply() {
  pb::Replicate::Reply reply;
  if (const CopyMaintenance::LogState log = maintenance_.get_recent_log_state(); log.append_bytes_per_second) {
    reply.set_append_bytes_per_second(*log.append_bytes_per_second);
    reply.set_trim_backlog_bytes(log.backlog_bytes);
  }
  reply.set_write_latency_us(store_.get_write_latency().count());
  reply.set_write_bytes_per_second(copy_.resources.disk_speed.get_bytes_per_second());
  reply.set_throughput_ratio(copy_.resources.throughput.get_ratio(copy_.get_time()));
  reply.set_was_slow(copy_.resources.overload.has_slow_verdict());
  return reply;
}

Task<Status> BackupSession::apply_operation(const pb::Replicate& request, Buffer payload) {
  switch (request.operation_case()) {
    case pb::Replicate::kAppend:
      co_return co_await append_batches(request.append(), std::move(payload));
    case pb::Replicate::kTruncateAfter:
      if (is_current()) co_return make_error(ErrorCode::kFailedPrecondition, "a current backup cannot be truncated");
      TIDEMARK_PROBE("copy_divergent_tail_truncated");
      co_return co_await store_.truncate(from_proto(request.truncate_after()));
    case pb::Replicate::OPERATION_NOT_SET:
      break;
  }
  co_return make_error(ErrorCode::kIncompatibleVersion, "Replicate has no operation that this version knows");
}

Task<Status> BackupSession::append_batches(const pb::Replicate::Append& append, Buffer payload) {
  if (primary_condition_ != append.primary_condition()) copy_.control_changed.notify_all();
  primary_condition_ = append.primary_condition();
  is_commit_late_ = append.is_commit_late();
  log_limit_bytes_ = append.log_limit_bytes();
  if (retention_.update_forwarded_retention(append.retention())) {
    copy_.log_changed.notify_all();
  }
  if (append.is_commit_late()) copy_.resources.record_late_commit();
  if (append.was_backup_slow()) copy_.resources.overload.record_slow_verdict();
  // A damaged backup ends its session once the primary can serve as the source of a rebuild.
  if (store_.get_damage() && primary_condition_ != pb::PRIMARY_CONDITION_STORAGE_FAULT) {
    co_return std::unexpected(*store_.get_damage());
  }
  const std::span batch_sizes(append.batch_bytes().data(), append.batch_bytes_size());
  CO_RETURN_IF_ERROR(store_.append_encoded(batch_sizes, std::move(payload)));
  store_.set_committed_gsn(from_proto(append.committed_gsn()));
  if (!append.is_current() || is_current()) co_return Status();

  CO_RETURN_IF_ERROR(co_await store_.wait_for_appends());
  CO_RETURN_IF_ERROR(co_await store_.discard_previous_copy());
  CO_RETURN_IF_ERROR(co_await store_.persist_state(view_));
  change_state(State::kCurrent);
  on_current_();
  current_since_ = copy_.get_time();
  copy_.report_state.mark_changed();
  co_return Status();
}

}  // namespace tidemark
