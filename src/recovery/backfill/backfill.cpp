#include "recovery/backfill/backfill.h"

#include "base/log.h"
#include "protocol/stream_summary.h"
#include "recovery/backfill/archived_base.h"
#include "recovery/replication/view_election.h"

namespace tidemark {
namespace {

constexpr Duration kMinimumBackfillRetryDelay = 20ms;
constexpr Duration kMaximumBackfillRetryDelay = 1s;
// Each rejection of the base is followed by a whole snapshot.
constexpr int kMaximumRejectionCount = 2;

}  // namespace

Backfill::Backfill(HostedCopy& copy, const CopyRole& role, CopyStore& base, CopyStore& suffix, pb::StreamSummary start)
    : copy_(copy),
      role_(role),
      base_(base),
      suffix_(suffix),
      start_(std::move(start)),
      history_id_(suffix.get_progress().history_id()) {
  tasks_.spawn(run());
}

Task<> Backfill::run() {
  for (Duration retry_delay{}; state_ < State::kComplete;) {
    if (!co_await is_due()) {
      state_ = State::kWaiting;
      co_await wait_for_signal(copy_.runtime, copy_.control_changed, kMaximumBackfillRetryDelay);
      continue;
    }
    const Status status = co_await complete_suffix();
    copy_.set_problem(problem_, status ? "" : status.error().message);
    retry_delay = std::clamp(2 * retry_delay, kMinimumBackfillRetryDelay, kMaximumBackfillRetryDelay);
    if (!status) co_await sleep_for(copy_.runtime, retry_delay);
  }
  copy_.control_changed.notify_all();
}

// A standby fetches the base only if the stream has no other way to continue.
Task<bool> Backfill::is_due() {
  const auto copy_set = copy_.get_copy_set();
  const std::string& own_name = copy_.get_appliance_name();
  // A member could be elected, so its data must not change.
  if (!suffix_.is_ready() || base_.is_closed() || base_.is_superseded() || suffix_.is_superseded() ||
      copy_set->history_id() != history_id_ || contains_name(copy_set->in_sync(), own_name)) {
    co_return false;
  }
  if (contains_name(copy_.list_placement(), own_name)) co_return true;
  co_return co_await has_lost_members();
}

Task<bool> Backfill::has_lost_members() {
  if (!role_.has_lost_primary(copy_.get_time())) co_return false;
  const auto copy_set = copy_.get_copy_set();
  co_return !co_await has_reconciled_member(copy_, *copy_set);
}

Task<Status> Backfill::complete_suffix() {
  if (!contains_log(suffix_.get_tail(), start_)) {
    state_ = State::kFailed;
    co_return make_error(ErrorCode::kTrimmed, "summaries no longer have position={}", from_proto(start_.position()));
  }
  CO_ASSIGN_OR_RETURN(const bool is_base_usable, co_await align_base());
  if (!is_base_usable || base_.get_tail_position() != from_proto(start_.position())) {
    Status fetched = co_await fetch_from_any_holder();
    is_base_archived_ = has_error_code(fetched, ErrorCode::kNotFound) && may_use_archive() && are_other_holders_lost();
    if (is_base_archived_) fetched = co_await fetch_from_archive();
    if (!fetched) state_ = State::kWaiting;
    CO_RETURN_IF_ERROR(fetched);
  }
  state_ = State::kReceiving;
  CO_RETURN_IF_ERROR(co_await attach_base());
  // The promotion repeats this, but commits wait during that.
  std::ignore = co_await base_.erase();
  spdlog::info("backfill_finished stream={} received_bytes={}", format_id(copy_.identity.stream_id), received_bytes_);
  state_ = State::kComplete;
  co_return Status();
}

bool Backfill::is_base_intact() const {
  return base_.is_ready() && base_.get_progress().history_id() == history_id_ && !base_.needs_rebuild() &&
         !is_base_rejected_;
}

Task<Result<bool>> Backfill::align_base() {
  CO_RETURN_IF_ERROR(co_await base_.drain());
  if (!is_base_intact()) co_return false;
  const std::optional<StreamPosition> common_position = find_common_position(base_.get_tail(), start_);
  if (!common_position) co_return false;
  if (*common_position != base_.get_tail_position()) {
    const Status truncated = co_await base_.truncate(*common_position);
    if (!truncated && !is_retryable(truncated.error())) co_return false;
    CO_RETURN_IF_ERROR(truncated);
  }
  base_.set_committed_gsn(from_proto(start_.highest_gsn()));
  co_return true;
}

// The backups come first, since the primary also sends the new batches. A member that is being replaced may be
// overloaded, so it follows them, and the copies outside the set come last.
std::vector<std::string> Backfill::list_sources() const {
  const auto copy_set = copy_.get_copy_set();
  std::vector<std::string> holders = list_holders(copy_.appliance.mirror, copy_.identity.stream_id);
  std::erase_if(holders, [this](const std::string& name) {
    return name == copy_.get_appliance_name() || !copy_.appliance.membership.is_alive(name);
  });
  const std::vector<std::string> placement = copy_.list_placement();
  std::ranges::sort(holders, {}, [&](const std::string& name) {
    return std::tuple(!contains_name(copy_set->in_sync(), name), !contains_name(placement, name),
                      name == copy_set->primary(), name);
  });
  return holders;
}

Task<Status> Backfill::fetch_from_any_holder() {
  std::optional<Error> first_error;
  for (const std::string& holder : list_sources()) {
    const Status status = co_await fetch_interval(holder);
    if (status) co_return status;
    if (!first_error || first_error->code == ErrorCode::kNotFound)
      first_error = {status.error().code, fmt::format("from appliance={}: {}", holder, status.error().message)};
  }
  co_return std::unexpected(first_error.value_or(Error{ErrorCode::kNotFound, "no holder is reachable"}));
}

bool Backfill::are_other_holders_lost() const {
  const auto is_awaited = [this](const std::string& name) {
    return !copy_.appliance.membership.is_alive(name) && !copy_.is_declared_lost(name);
  };
  return are_members_declared_lost(copy_) &&
         std::ranges::none_of(list_holders(copy_.appliance.mirror, copy_.identity.stream_id), is_awaited);
}

Task<Status> Backfill::fetch_from_archive() {
  state_ = State::kReceiving;
  const Status status = co_await fetch_archived_base(copy_, base_, history_id_, start_, received_bytes_);
  is_archive_unusable_ = has_error_code(status, ErrorCode::kLostData);
  if (status)
    copy_.record_event(
        "copy_salvaged",
        "every complete copy was lost, so the archive has supplied the data before the writes that this appliance has");
  co_return status;
}

BackfillPriority Backfill::get_priority() const {
  if (copy_.get_copy_set()->in_sync_size() > 1) return BackfillPriority::kRedundant;
  return is_base_intact() ? BackfillPriority::kSingleCopyUpdate : BackfillPriority::kSingleCopySnapshot;
}

// A stream without a running member waits for no other, and a failed holder is tried at once to skip it.
Task<> Backfill::wait_for_admission(const BackfillScheduler::QueueEntry& entry, std::string holder) {
  while (!entry.may_begin() && copy_.appliance.membership.is_alive(holder) && !co_await has_lost_members()) {
    state_ = State::kWaiting;
    problem_ = "it waits for the appliance's other backfills";
    co_await wait_for_signal(copy_.runtime, copy_.resources.backfill_scheduler.get_advance_signal(),
                             kMaximumBackfillRetryDelay);
  }
}

// Each repetition follows a trim at the holder, and the last one ends where that passes the suffix's start.
Task<Status> Backfill::fetch_interval(std::string holder) {
  const BackfillScheduler::QueueEntry entry(copy_.resources.backfill_scheduler, get_priority(), holder);
  if (!entry.may_begin()) {
    co_await wait_for_admission(entry, holder);
    if (!co_await is_due()) co_return make_error(ErrorCode::kUnavailable, "the backfill is no longer needed");
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_base_usable, co_await align_base());
    if (is_base_usable) {
      const Status status = co_await fetch_log(holder);
      if (!has_error_code(status, ErrorCode::kTrimmed)) co_return status;
      TIDEMARK_PROBE("copy_behind_trim_point");
    }
    const SnapshotBase snapshot_base = choose_snapshot_base(is_base_usable);
    Result<End> end = co_await fetch_snapshot(holder, snapshot_base);
    if (snapshot_base != SnapshotBase::kNone && has_error_code(end, ErrorCode::kTrimmed))
      end = co_await fetch_snapshot(holder, SnapshotBase::kNone);
    CO_RETURN_IF_ERROR(end);
    // The snapshot may hold pins that this appliance's mirror lacks, and maintenance would release those.
    CO_RETURN_IF_ERROR(co_await copy_.appliance.mirror.synchronize());
    if (*end == pb::ReadBackfill::Reply::END_SUFFIX_START) co_return Status();
    CO_RETURN_IF_ERROR(co_await base_.finish_creation(history_id_));
  }
}

pb::OpenBackfill Backfill::make_request() const {
  pb::OpenBackfill request;
  request.set_history_id(history_id_);
  *request.mutable_suffix_start() = start_;
  return request;
}

Task<Result<BackfillMessage>> Backfill::receive_message(BackfillReader& reader) {
  if (!contains_name(copy_.list_placement(), copy_.get_appliance_name()) && !role_.has_lost_primary(copy_.get_time()))
    co_return make_error(ErrorCode::kUnavailable, "the placement does not name this appliance");
  CO_ASSIGN_OR_RETURN(BackfillMessage message, co_await reader.read_message());
  CO_RETURN_IF_ERROR(copy_.check_space_for_batch(SpaceClass::kWrites));
  state_ = State::kReceiving;
  problem_.clear();
  received_bytes_ += message.payload.size();
  co_return message;
}

Task<Status> Backfill::fetch_log(std::string holder) {
  pb::OpenBackfill request = make_request();
  *request.mutable_log_after() = to_proto(base_.get_tail_position());
  BackfillReader reader(copy_, holder, std::move(request));
  CO_RETURN_IF_ERROR(co_await reader.open_transfer());
  while (base_.get_tail_position() < from_proto(start_.position())) {
    CO_ASSIGN_OR_RETURN(BackfillMessage message, co_await receive_message(reader));
    const std::span batch_sizes(message.reply.batch_bytes().data(), message.reply.batch_bytes_size());
    CO_RETURN_IF_ERROR(base_.append_encoded(batch_sizes, std::move(message.payload)));
    CO_RETURN_IF_ERROR(co_await base_.wait_for_appends());
  }
  co_return Status();
}

SnapshotBase Backfill::choose_snapshot_base(bool has_valid_layers) const {
  if (has_valid_layers) return SnapshotBase::kOwnLayers;
  const pb::SnapshotSource& source = base_.get_unfinished_snapshot();
  const bool is_same_log =
      contains_log(suffix_.get_tail(), source.summary()) || contains_log(source.summary(), suffix_.get_tail());
  return source.history_id() == history_id_ && is_same_log && !is_base_rejected_ ? SnapshotBase::kUnfinishedSnapshot
                                                                                 : SnapshotBase::kNone;
}

Task<Result<Backfill::End>> Backfill::fetch_snapshot(std::string holder, SnapshotBase snapshot_base) {
  pb::OpenBackfill request = make_request();
  request.set_snapshot_resume_token("");
  // The base keeps its data if the holder cannot be a source.
  CO_RETURN_IF_ERROR(co_await BackfillReader(copy_, holder, request).open_transfer());
  // A full disk accepts no chunk. Any other base is erased, since that can free the space for its replacement.
  if (is_base_intact()) CO_RETURN_IF_ERROR(copy_.check_space_for_batch(SpaceClass::kWrites));
  TIDEMARK_PROBE("copy_rebuilt_from_snapshot");
  state_ = State::kReceiving;
  CO_ASSIGN_OR_RETURN(const std::string resume_token, co_await base_.begin_snapshot(snapshot_base));
  is_base_rejected_ = false;
  spdlog::info("rebuild_started stream={} holder={} base={}", format_id(copy_.identity.stream_id), holder,
               get_snapshot_base_name(snapshot_base));
  request.set_snapshot_resume_token(resume_token);
  BackfillReader reader(copy_, holder, std::move(request));
  CO_RETURN_IF_ERROR(co_await reader.open_transfer());
  while (true) {
    CO_ASSIGN_OR_RETURN(BackfillMessage message, co_await receive_message(reader));
    CO_RETURN_IF_ERROR(co_await base_.write_snapshot_chunk(message.reply.source(), std::move(message.payload)));
    if (message.reply.end() != pb::ReadBackfill::Reply::END_NONE) co_return message.reply.end();
  }
}

Task<Status> Backfill::attach_base() {
  if (base_.get_unfinished_snapshot().history_id() != 0) {
    TIDEMARK_PROBE("copy_snapshot_reached_suffix");
    // The snapshot lacks the versions that the batches up to there have replaced.
    const pb::StreamSummary trimmed_log = base_.get_unfinished_snapshot().summary();
    if (!contains_log(suffix_.get_tail(), trimmed_log)) {
      co_return make_error(ErrorCode::kUnavailable, "the new batches have not reached position={}",
                           from_proto(trimmed_log.position()));
    }
    CO_RETURN_IF_ERROR(co_await suffix_.wait_for_appends());
  }
  const Status status = co_await suffix_.attach_base(base_);
  if (status || is_retryable(status.error())) co_return status;
  is_base_rejected_ = true;
  // The archive would supply the same base again, and the election would wait for it.
  is_archive_unusable_ |= is_base_archived_;
  if (++rejection_count_ > kMaximumRejectionCount) state_ = State::kFailed;
  co_return status;
}

}  // namespace tidemark
