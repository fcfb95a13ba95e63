#include "recovery/archiving/log_upload.h"

#include "archive/archived_image.h"
#include "archive/snapshot_plan.h"
#include "base/saturating.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

// Each upload costs at least two requests, so this trades their price against the archive's lag.
constexpr Duration kUploadInterval = 4s;
constexpr uint64_t kMaximumUploadBytes = 64 * kMebibyte;

uint64_t estimate_pending_bytes(const JournalUsage& usage, StreamPosition archived_position) {
  uint64_t pending_bytes = 0;
  for (const TrimCandidate& candidate : usage.candidates) {
    if (candidate.last_position > archived_position) pending_bytes += candidate.bytes;
  }
  return pending_bytes;
}

// Whether a corrupt batch after `view` stays so. The group is trimmed past one whose repair has failed, and a repair
// from another copy's image raises the floor instead of restoring the batch.
bool is_log_unreadable(const CopyStore& store, const archive::StreamView& view) {
  if (!store.is_ready()) return false;
  const Gsn unreadable_gsn = store.find_unreadable_log_gsn(from_proto(view.stream.summary().position()));
  return (!unreadable_gsn.is_zero() && unreadable_gsn <= store.get_trim_point()) ||
         store.get_files().get_journal().get_usage().floor_gsn > view.get_highest_gsn();
}

// Returns the size of the logs between `lowest_gsn` and the end of the stream's coverage. A merged one that begins
// earlier is mostly older.
uint64_t sum_leading_log_bytes(const archive::StreamView& view, Gsn lowest_gsn) {
  const Gsn covered_gsn = get_coverage_end(view.stream.summary()).gsn;
  uint64_t total_bytes = 0;
  for (const archive::Span* log : view.graph.get_logs()) {
    const Gsn after_gsn = from_proto(log->after_gsn());
    if (std::max(after_gsn, lowest_gsn) < std::min(from_proto(log->last_gsn()), covered_gsn) &&
        (log->tier() == 0 || after_gsn >= lowest_gsn))
      total_bytes += log->stored_bytes() + log->inherited_bytes();
  }
  return total_bytes;
}

bool lacks_base_of_fetch(const pb::StreamSummary& tail, const archive::StreamView& view) {
  return !tail.archive_fetches().empty() &&
         from_proto(tail.archive_fetches().rbegin()->base_gsn()) > view.get_highest_gsn();
}

// A read of the journal can exceed its limit by one batch.
Status truncate_batches(std::vector<Batch>& batches, uint64_t limit_bytes) {
  uint64_t total_bytes = 0;
  std::erase_if(batches, [&](const Batch& batch) { return (total_bytes += batch.get_bytes().size()) > limit_bytes; });
  if (!batches.empty()) return {};
  return make_error(
      ErrorCode::kNoSpace,
      "the store is full, apart from the space for the next snapshots; uploads resume when older history has expired");
}

}  // namespace

Task<Status> LogUpload::join_log(pb::LogContinuity continuity) {
  if (continuity.state() == pb::LogContinuity::STATE_CONTINUED) co_return Status();
  CO_ASSIGN_OR_RETURN(const bool has_restarted, co_await restart_log(true, continuity.has_unverified_end()));
  if (has_restarted) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition, "the journal has not passed archived_gsn={}",
                       writer_.get_view()->get_highest_gsn());
}

uint64_t LogUpload::estimate_snapshot_bytes(uint64_t added_log_bytes) const {
  const auto spec = primary_.copy.get_group_spec();
  uint64_t volume_bytes = 0;
  if (const pb::StreamSpec* stream = find_stream(*spec, primary_.copy.identity.stream_id)) {
    for (const pb::VolumeSpec& volume : stream->volumes()) volume_bytes += get_volume_size(volume).value_or(0);
  }
  const uint64_t data_bytes =
      std::min(volume_bytes, sum_log_bytes_since_snapshot(*writer_.get_view()) + added_log_bytes);
  return data_bytes + data_bytes / 16;  // For the index and the headers.
}

uint64_t LogUpload::update_reserve(uint64_t uploading_bytes) {
  const uint64_t reserved_bytes = estimate_snapshot_bytes(pending_bytes_) + uploading_bytes;
  limits_.reserves.set_reserve(primary_.copy.identity.stream_id, reserved_bytes, primary_.copy.get_time());
  return reserved_bytes;
}

// A log expires only below a stored snapshot.
Task<Result<uint64_t>> LogUpload::compute_upload_limit() {
  CO_ASSIGN_OR_RETURN(const uint64_t available_bytes, co_await object_store_.get_available_bytes());
  const LocalCopy& copy = primary_.copy;
  // A stream that is ahead leaves as much space as it has taken, so that the others can reach its coverage.
  const uint64_t reserved_bytes =
      estimate_snapshot_bytes(0) + limits_.reserves.sum_other_reserved_bytes(copy.identity.stream_id, copy.get_time()) +
      sum_leading_log_bytes(*writer_.get_view(), copy.archive_exchange.get_lowest_covered_gsn());
  // Every stream can be uploading, and an upload has an index. It also enlarges the snapshot.
  const uint64_t share_bytes =
      subtract_saturating(available_bytes, reserved_bytes) / std::max(copy.get_group_spec()->streams_size(), 1) / 4 * 3;
  const uint64_t limit_bytes = share_bytes - (estimate_snapshot_bytes(share_bytes / 2) - estimate_snapshot_bytes(0));
  is_store_nearly_full_ = limit_bytes < kMaximumUploadBytes;
  co_return std::min(limit_bytes, kMaximumUploadBytes);
}

Task<Result<bool>> LogUpload::upload_next_batches() {
  const auto& [copy, store, replicator, read_committed] = primary_;
  const StreamPosition after = from_proto(writer_.get_view()->stream.summary().position());
  const bool is_due = copy.get_time() >= due_time_ || lacks_base_of_fetch(store.get_tail(), *writer_.get_view());
  if (!is_due || after == replicator.get_committed_position()) co_return false;

  CO_ASSIGN_OR_RETURN(const uint64_t limit_bytes, co_await compute_upload_limit());
  CO_RETURN_IF_ERROR(store.check_ready());
  // Records grow when their deltas are expanded.
  pending_bytes_ =
      std::min(2 * estimate_pending_bytes(store.get_files().get_journal().get_usage(), after), kMaximumUploadBytes);
  const uint64_t maximum_bytes = std::clamp(pending_bytes_, kMebibyte, std::max(limit_bytes, kMebibyte));
  update_reserve(std::min(maximum_bytes, limit_bytes));
  const auto memory = co_await limits_.upload_memory.acquire(maximum_bytes);
  const MonotonicTime start_time = copy.get_time();
  const StreamPosition last = replicator.get_committed_position();
  Result<std::vector<Batch>> batches = co_await store.run_with_files(
      [after, maximum_bytes](CopyFiles& files) { return files.get_journal().read_batches(after, maximum_bytes); });
  if (has_error_code(batches, ErrorCode::kTrimmed)) co_return co_await restart_log(true);
  if (has_error_code(batches, ErrorCode::kCorruption) && is_log_unreadable(store, *writer_.get_view())) {
    co_return co_await restart_log(false);
  }
  if (!batches) co_return std::unexpected(batches.error());
  std::erase_if(*batches, [last](const Batch& batch) { return batch.get_header().get_position() > last; });
  if (batches->empty()) co_return false;
  if (is_store_nearly_full_) CO_RETURN_IF_ERROR(truncate_batches(*batches, limit_bytes));
  const bool is_complete = batches->back().get_header().get_position() == last;
  const archive::StreamWriter::FetchPredicate has_fetched_image = [this,
                                                                   spec = copy.get_group_spec()](const auto& fetch) {
    return archive::has_fetched_image(*writer_.get_view(), *spec, fetch);
  };
  CO_RETURN_IF_ERROR(co_await writer_.append_batches(std::move(*batches), has_fetched_image));
  if (is_complete) {
    due_time_ = start_time + kUploadInterval;
    pending_bytes_ = 0;
  }
  co_return !is_complete;
}

Task<Result<bool>> LogUpload::restart_log(bool may_use_log, bool is_unverified) {
  const Gsn archived_gsn = writer_.get_view()->get_highest_gsn();
  const auto can_follow = [&](const pb::StreamSummary& summary) {
    return archived_gsn.is_zero() || from_proto(summary.highest_gsn()) > archived_gsn;
  };
  pb::StreamSummary summary;
  if (may_use_log) {
    CO_ASSIGN_OR_RETURN(summary, co_await primary_.store.run_with_files(
                                     [](CopyFiles& files) { return files.get_journal().read_start_summary(); }));
  }
  if (!may_use_log || !can_follow(summary)) summary = primary_.replicator.copy_committed_summary(kMaximumGsn);
  if (!can_follow(summary)) co_return false;
  CO_RETURN_IF_ERROR(co_await writer_.restart_log(primary_.replicator.get_history_id(), summary, is_unverified));
  if (!archived_gsn.is_zero()) {
    TIDEMARK_PROBE("archive_gap");
    primary_.copy.record_event("archive_gap", fmt::format("the archive lacks the log from gsn={} to gsn={}",
                                                          archived_gsn, from_proto(summary.highest_gsn())));
  }
  co_return true;
}

}  // namespace tidemark
