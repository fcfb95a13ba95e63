#include "recovery/archiving/log_continuity.h"

#include "archive/lost_history.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

bool have_same_last_labels(const pb::StreamSummary& left, const pb::StreamSummary& right) {
  return from_proto(left.last_write()) == from_proto(right.last_write()) &&
         get_coverage_end(left) == get_coverage_end(right) && left.term_id() == right.term_id();
}

// Whether `batch`, which has a record or a watermark, is the last such batch of `summary`.
bool is_last_labelled_batch(const Batch& batch, const pb::StreamSummary& summary) {
  const BatchHeader& header = batch.get_header();
  if (header.term == summary.highest_gsn().term() && header.term_id != summary.term_id()) return false;
  if (header.has_watermark() && get_coverage_end(summary) != Point{{header.term, header.covered_last_index},
                                                                   to_wall_time(header.covered_last_time_us)})
    return false;
  if (header.record_count == 0) return true;
  const RecordHeader record = batch.get_record_header(header.record_count - 1);
  return from_proto(summary.last_write()) == Point{{header.term, record.index}, to_wall_time(record.time_us)};
}

// Returns zero if `summary` has dropped the epoch before `position`.
StreamPosition find_previous_position(const pb::StreamSummary& summary, StreamPosition position) {
  if (position.sequence != 0) return {position.epoch, position.sequence - 1};
  StreamPosition previous;
  for (const pb::StreamPosition& end : summary.previous_epochs()) {
    if (end.epoch() < position.epoch) previous = from_proto(end);
  }
  return previous;
}

bool is_of_history(const pb::ArchivedStream& stream, uint64_t history_id) {
  return stream.history_id() == history_id && archive::find_final_lost_history(stream) == nullptr;
}

bool has_dropped_epoch(const pb::StreamSummary& summary, uint64_t epoch) {
  return !summary.previous_epochs().empty() && epoch < summary.previous_epochs(0).epoch();
}

}  // namespace

bool continues_archived_log(uint64_t history_id, const pb::StreamSummary& journal_summary,
                            const archive::StreamView& view) {
  return is_of_history(view.stream, history_id) && contains_log(journal_summary, view.stream.summary()) &&
         archive::has_last_term(journal_summary, view.stream.summary());
}

Task<Result<std::optional<bool>>> ContinuityCheck::compare_last_batch(pb::StreamSummary archived) {
  CO_RETURN_IF_ERROR(primary_.store.check_ready());
  StreamPosition position = from_proto(archived.position());
  while (position != StreamPosition()) {
    const StreamPosition previous = find_previous_position(archived, position);
    const Result<std::vector<Batch>> batches = co_await primary_.store.run_with_files(
        [previous](CopyFiles& files) { return files.get_journal().read_batches(previous, 1); });
    if (has_error_code(batches, ErrorCode::kTrimmed)) break;
    if (has_error_code(batches, ErrorCode::kCorruption)) co_return std::nullopt;
    if (!batches) co_return std::unexpected(batches.error());
    if (batches->empty() || batches->front().get_header().get_position() != position) co_return false;
    if (const BatchHeader& header = batches->front().get_header(); header.record_count != 0 || header.has_watermark())
      co_return is_last_labelled_batch(batches->front(), archived);
    position = previous;
  }
  CO_ASSIGN_OR_RETURN(const pb::StreamSummary start, co_await primary_.store.run_with_files([](CopyFiles& files) {
    return files.get_journal().read_start_summary();
  }));
  if (from_proto(start.position()) != position) co_return std::nullopt;
  co_return have_same_last_labels(start, archived);
}

Task<Result<pb::LogContinuity>> ContinuityCheck::compare_logs(std::shared_ptr<const archive::StreamView> view) {
  Replicator& replicator = primary_.replicator;
  // Afterwards, the committed log has every batch that an earlier primary has put into `view`.
  CO_RETURN_IF_ERROR(co_await replicator.confirm_view());
  pb::LogContinuity continuity;
  if (view->get_highest_gsn().is_zero()) {
    continuity.set_state(pb::LogContinuity::STATE_EMPTY);
    co_return continuity;
  }
  CO_RETURN_IF_ERROR(co_await replicator.wait_for_commit(primary_.store.get_tail_position()));
  const pb::StreamSummary journal_summary = replicator.copy_committed_summary(Gsn());
  const pb::StreamSummary& archived = view->stream.summary();
  std::optional<bool> is_prefix = false;
  const bool has_positions = contains_log(journal_summary, archived);
  if (is_of_history(view->stream, replicator.get_history_id()) &&
      (has_positions || has_dropped_epoch(journal_summary, archived.position().epoch()))) {
    CO_ASSIGN_OR_RETURN(is_prefix, co_await compare_last_batch(archived));
    if (!is_prefix && has_positions && archive::has_last_term(journal_summary, archived)) is_prefix = true;
  } else if (view->stream.history_id() != replicator.get_history_id() &&
             archive::find_final_lost_history(view->stream) == nullptr) {
    is_prefix.reset();  // Every copy was lost.
  }
  const auto lost_history = detect_lost_history(*view, journal_summary, is_prefix.value_or(false));
  if (is_prefix.value_or(false) && !lost_history) {
    continuity.set_state(pb::LogContinuity::STATE_CONTINUED);
    co_return continuity;
  }

  if (lost_history) *continuity.mutable_lost_history() = *lost_history;
  if (!has_shared_range(*view, journal_summary) ||
      (lost_history && from_proto(lost_history->after_gsn()) < from_proto(journal_summary.ranges(0).first().gsn())))
    *continuity.mutable_unverified_end() = to_proto(get_highest_point(archived));
  const Gsn covered_gsn = get_coverage_end(journal_summary).gsn;
  if (!first_covered_gsn_) first_covered_gsn_ = covered_gsn;
  if (!is_prefix && !lost_history && from_proto(journal_summary.highest_gsn()) > view->get_highest_gsn()) {
    continuity.set_state(pb::LogContinuity::STATE_UNVERIFIABLE);
  } else if (covered_gsn <= *first_covered_gsn_ && may_have_last_point(*view, journal_summary)) {
    continuity.set_state(pb::LogContinuity::STATE_BEHIND);
  } else {
    continuity.set_state(pb::LogContinuity::STATE_DIVERGED);
  }
  co_return continuity;
}

}  // namespace tidemark
