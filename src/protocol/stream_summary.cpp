#include "protocol/stream_summary.h"

#include <algorithm>
#include <utility>

#include "protocol/archive_fetch.h"

namespace tidemark {
namespace {

constexpr int kMaximumPreviousEpochs = 128;
constexpr int kMaximumSyncSessions = 16;
constexpr int kMaximumBackwardSteps = 16;

Point get_covered_first(const BatchHeader& header) {
  return {{header.term, header.covered_first_index}, to_wall_time(header.covered_first_time_us)};
}

Point get_covered_last(const BatchHeader& header) {
  return {{header.term, header.covered_last_index}, to_wall_time(header.covered_last_time_us)};
}

bool extends_last_range(const pb::StreamSummary& summary, const BatchHeader& header) {
  return !summary.ranges().empty() &&
         from_proto(summary.ranges().rbegin()->first().gsn()) == get_covered_first(header).gsn;
}

bool is_valid_watermark(const pb::StreamSummary& summary, const BatchHeader& header) {
  if (header.covered_first_index == 0 || header.covered_first_index > header.covered_last_index) return false;
  if (summary.ranges().empty()) return true;
  const Gsn previous_last = from_proto(summary.ranges().rbegin()->last().gsn());
  return extends_last_range(summary, header) ? get_covered_last(header).gsn >= previous_last
                                             : get_covered_first(header).gsn > previous_last;
}

void raise_highest_gsn(pb::StreamSummary& summary, Gsn gsn, uint64_t term_id) {
  if (gsn <= from_proto(summary.highest_gsn())) return;
  *summary.mutable_highest_gsn() = to_proto(gsn);
  summary.set_term_id(term_id);
}

// `previous` is the highest label before `label`. Another term begins another range, which has its own first label.
void record_backward_step(pb::StreamSummary& summary, Point previous, Point label) {
  if (label.time >= previous.time || label.gsn <= previous.gsn || label.gsn.term != previous.gsn.term) return;
  auto& steps = *summary.mutable_backward_steps();
  pb::BackwardStep& step = *steps.Add();
  *step.mutable_label() = to_proto(label);
  // The difference of two arbitrary labels can exceed INT64_MAX.
  const uint64_t size_us =
      static_cast<uint64_t>(to_microseconds(previous.time)) - static_cast<uint64_t>(to_microseconds(label.time));
  step.set_size_us(static_cast<int64_t>(std::min<uint64_t>(size_us, INT64_MAX)));
  if (steps.size() > kMaximumBackwardSteps)
    steps.erase(std::min_element(steps.begin(), steps.end(),
                                 [](const auto& left, const auto& right) { return left.size_us() < right.size_us(); }));
}

void apply_records(pb::StreamSummary& summary, const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  Point last_write = get_highest_point(summary);
  for (uint32_t record_index = 0; record_index < header.record_count; ++record_index) {
    const RecordHeader record = batch.get_record_header(record_index);
    const Point label{{header.term, record.index}, to_wall_time(record.time_us)};
    record_backward_step(summary, std::exchange(last_write, label), label);
    if ((record.flags & kResyncFlag) != 0) {
      if (record.type == RecordType::kData)
        summary.set_resync_bytes_total(summary.resync_bytes_total() + record.length);
    } else if (record.type != RecordType::kRevert) {
      summary.set_written_bytes_total(summary.written_bytes_total() + record.length);
      if ((record.flags & kContinuationFlag) == 0) summary.set_write_count_total(summary.write_count_total() + 1);
    }
  }
  *summary.mutable_last_write() = to_proto(last_write);
  raise_highest_gsn(summary, last_write.gsn, header.term_id);
}

void apply_watermark(pb::StreamSummary& summary, const BatchHeader& header) {
  record_backward_step(summary, get_highest_point(summary), get_covered_last(header));
  if (!extends_last_range(summary, header)) {
    pb::CoverageRange& range = *summary.add_ranges();
    *range.mutable_first() = to_proto(get_covered_first(header));
    range.set_term_id(header.term_id);
    range.set_preceding_gap_reason(static_cast<pb::GapReason>(header.gap_reason));
  }
  *summary.mutable_ranges()->rbegin()->mutable_last() = to_proto(get_covered_last(header));
  raise_highest_gsn(summary, get_covered_last(header).gsn, header.term_id);
}

void apply_sync_revision(pb::StreamSummary& summary, const BatchHeader& header) {
  auto& sessions = *summary.mutable_sync_sessions();
  if (!sessions.empty() && sessions.rbegin()->revision() != header.sync_revision)
    sessions.rbegin()->set_has_ended(true);
  if (header.sync_revision == 0) return;
  if (sessions.empty() || sessions.rbegin()->has_ended()) {
    if (!sessions.empty() && sessions.rbegin()->revision() == header.sync_revision) sessions.RemoveLast();
    if (sessions.size() == kMaximumSyncSessions) sessions.DeleteSubrange(0, 1);
    pb::SyncSession& session = *sessions.Add();
    session.set_revision(header.sync_revision);
    session.set_epoch(header.epoch);
  }
  *sessions.rbegin()->mutable_end() = summary.highest_gsn();
}

// Whether the image after the batch's last record is a state that the volumes had, even if no watermark says so.
bool ends_consistently(const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  if (header.record_count == 0) return header.sync_revision != 0;
  const bool is_from_splitter = header.state_counter != 0;
  return header.sync_revision != 0 || !is_from_splitter ||
         batch.get_record_header(header.record_count - 1).type == RecordType::kRevert;
}

// Precedes the update of consistent_gsn.
void apply_provisional_flag(pb::StreamSummary& summary, const BatchHeader& header) {
  if ((header.flags & kProvisionalFlag) != 0) {
    if (summary.provisional().has_ended()) summary.clear_provisional();
    if (!summary.has_provisional()) *summary.mutable_provisional()->mutable_after() = summary.consistent_gsn();
  } else if (header.state_counter != 0) {
    summary.clear_provisional();
  } else if (summary.has_provisional() && header.record_count != 0) {
    summary.mutable_provisional()->set_has_ended(true);
  }
  if (summary.has_provisional() && !summary.provisional().has_ended()) {
    *summary.mutable_provisional()->mutable_last() = summary.highest_gsn();
  }
}

void advance_consistent_gsn(pb::StreamSummary& summary, const Batch& batch) {
  Gsn gsn = from_proto(ends_consistently(batch) ? summary.highest_gsn() : summary.consistent_gsn());
  if (batch.get_header().has_watermark()) gsn = std::max(gsn, get_covered_last(batch.get_header()).gsn);
  *summary.mutable_consistent_gsn() = to_proto(gsn);
}

void withdraw_provisional_interval(pb::StreamSummary& summary) {
  if (!summary.has_provisional()) return;
  if (contains_gsn(summary.provisional(), from_proto(summary.consistent_gsn()))) {
    *summary.mutable_consistent_gsn() = summary.provisional().after();
  }
  *summary.add_withdrawn() = summary.provisional();
  summary.clear_provisional();
}

// Returns the last position of each retained epoch, ascending.
std::vector<StreamPosition> list_epoch_ends(const pb::StreamSummary& summary) {
  std::vector<StreamPosition> ends;
  for (const pb::StreamPosition& position : summary.previous_epochs()) ends.push_back(from_proto(position));
  ends.push_back(from_proto(summary.position()));
  return ends;
}

bool is_fence_epoch(uint64_t epoch) { return epoch != 0 && epoch == get_generation_base(get_generation(epoch)); }

}  // namespace

Status validate_next_batch(const pb::StreamSummary& summary, const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  const StreamPosition last = from_proto(summary.position());
  const Gsn highest_gsn = from_proto(summary.highest_gsn());
  const auto reject = [&](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "batch position={} term={} cannot follow position={} highest_gsn={} in stream={:x}: {}",
                      header.get_position(), header.term, last, highest_gsn, header.stream_id, cause);
  };
  const bool has_gsns = header.record_count != 0 || header.has_watermark();
  if (header.sequence == 0) {
    if (header.epoch <= last.epoch) return reject("its epoch is not higher");
    if (has_gsns || header.sync_revision != 0) return reject("the batch that opens an epoch must be empty");
    return {};
  }
  if (header.epoch != last.epoch || header.sequence != last.sequence + 1) return reject("its position is not the next");
  if (has_gsns && header.term == highest_gsn.term && header.term_id != summary.term_id()) {
    return reject("its term already has another identifier");
  }
  if (header.record_count != 0 && Gsn{header.term, batch.get_record_header(0).index} <= highest_gsn) {
    return reject("its first record is not above highest_gsn");
  }
  if (header.has_watermark() && !is_valid_watermark(summary, header)) return reject("its watermark moves backwards");
  return {};
}

void apply_batch(pb::StreamSummary& summary, const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  if (header.sequence == 0) {
    auto& previous_epochs = *summary.mutable_previous_epochs();
    if (previous_epochs.size() == kMaximumPreviousEpochs) previous_epochs.DeleteSubrange(0, 1);
    *previous_epochs.Add() = to_proto(from_proto(summary.position()));
  }
  *summary.mutable_position() = to_proto(header.get_position());
  *summary.mutable_consistent_gsn() = to_proto(get_consistent_gsn(summary));
  if (header.record_count != 0) apply_records(summary, batch);
  if (header.state_counter != 0) {
    *summary.mutable_state_write_gsn() = summary.last_write().gsn();
    summary.set_state_counter(header.state_counter);
    summary.set_state_epoch(header.epoch);
  }
  if (header.has_watermark()) apply_watermark(summary, header);
  if ((header.flags & kHistoryLossFlag) != 0) *summary.mutable_history_loss_gsn() = summary.highest_gsn();
  apply_sync_revision(summary, header);
  update_archive_fetches(summary, batch);
  apply_provisional_flag(summary, header);
  advance_consistent_gsn(summary, batch);
  if ((header.flags & kWithdrawalFlag) != 0) withdraw_provisional_interval(summary);
}

Gsn get_consistent_gsn(const pb::StreamSummary& summary) {
  if (summary.has_consistent_gsn()) return from_proto(summary.consistent_gsn());
  // Summaries that version 0.3.0 stored lack the field.
  Gsn gsn = get_coverage_end(summary).gsn;
  for (const pb::SyncSession& session : summary.sync_sessions()) gsn = std::max(gsn, from_proto(session.end()));
  return gsn;
}

Gsn get_read_gsn(const pb::StreamSummary& summary, Gsn gsn) {
  return from_proto(summary.last_write().gsn()) <= gsn ? kMaximumGsn : gsn;
}

Gsn get_production_end_gsn(const pb::StreamSummary& summary) {
  return {get_generation_base(get_generation(summary.state_epoch()) + 1), 0};
}

bool contains_gsn(const pb::ProvisionalInterval& interval, Gsn gsn) {
  return from_proto(interval.after()) < gsn && gsn <= from_proto(interval.last());
}

bool is_withdrawn(const pb::StreamSummary& summary, Gsn gsn) {
  return std::ranges::any_of(summary.withdrawn(),
                             [gsn](const pb::ProvisionalInterval& interval) { return contains_gsn(interval, gsn); });
}

Point get_coverage_end(const pb::StreamSummary& summary) {
  return summary.ranges().empty() ? Point() : from_proto(summary.ranges().rbegin()->last());
}

Point get_highest_point(const pb::StreamSummary& summary) {
  const Point newest = std::ranges::max(from_proto(summary.last_write()), get_coverage_end(summary), {}, &Point::gsn);
  return {from_proto(summary.highest_gsn()), newest.time};
}

void trim_summary(pb::StreamSummary& summary, Gsn trim_point) {
  int count = 0;
  while (count + 1 < summary.ranges_size() && get_range_last_gsn(summary.ranges(count)) < trim_point) ++count;
  summary.mutable_ranges()->DeleteSubrange(0, count);
}

pb::StreamSummary copy_summary_suffix(pb::StreamSummary& summary, Gsn first_range_end, int maximum_range_count) {
  google::protobuf::RepeatedPtrField<pb::CoverageRange> ranges;
  ranges.Swap(summary.mutable_ranges());
  pb::StreamSummary suffix = summary;
  const auto last = ranges.begin() + std::max(ranges.size() - 1, 0);
  const auto first = std::ranges::lower_bound(ranges.begin(), last, first_range_end, {}, get_range_last_gsn);
  suffix.mutable_ranges()->Add(first, first + std::min<ptrdiff_t>(ranges.end() - first, maximum_range_count));
  ranges.Swap(summary.mutable_ranges());
  return suffix;
}

pb::StreamSummary complete_summary_suffix(pb::StreamSummary suffix, const pb::StreamSummary& later) {
  if (suffix.ranges().empty()) return suffix;
  const auto end =
      std::ranges::lower_bound(later.ranges(), get_range_first_gsn(suffix.ranges(0)), {}, get_range_first_gsn);
  google::protobuf::RepeatedPtrField<pb::CoverageRange> ranges(later.ranges().begin(), end);
  ranges.MergeFrom(suffix.ranges());
  ranges.Swap(suffix.mutable_ranges());
  return suffix;
}

std::optional<StreamPosition> find_common_position(const pb::StreamSummary& left, const pb::StreamSummary& right) {
  const std::vector<StreamPosition> left_ends = list_epoch_ends(left);
  const std::vector<StreamPosition> right_ends = list_epoch_ends(right);
  // The batch that opens an epoch may have been appended at different positions on the two copies. A writer sends later
  // batches only after it has committed, so both logs are equal up to an epoch in which both have a later batch. They
  // are also equal at the start of the stream, epoch 0.
  for (auto anchor = left_ends.rbegin(); anchor != left_ends.rend(); ++anchor) {
    auto right_end = std::ranges::find(right_ends, anchor->epoch, &StreamPosition::epoch);
    if (right_end == right_ends.end()) continue;
    if (anchor->epoch != 0 && (anchor->sequence == 0 || right_end->sequence == 0)) continue;
    // A restored site can repeat a generation, and with it the position of its revert batch.
    if (is_fence_epoch(anchor->epoch)) continue;
    auto left_end = std::prev(anchor.base());
    while (*left_end == *right_end && left_end + 1 != left_ends.end() && right_end + 1 != right_ends.end() &&
           left_end[1].epoch == right_end[1].epoch) {
      ++left_end;
      ++right_end;
    }
    // If each log has then committed an epoch of its own, their revert batches may have different targets.
    const auto is_committed = [](StreamPosition end) { return end.sequence != 0; };
    if (is_fence_epoch(left_end->epoch) && std::any_of(left_end + 1, left_ends.end(), is_committed) &&
        std::any_of(right_end + 1, right_ends.end(), is_committed)) {
      return StreamPosition{left_end->epoch, 0};
    }
    return std::min(*left_end, *right_end);
  }
  return std::nullopt;
}

Batch make_epoch_batch(StreamId stream_id, uint64_t epoch) {
  return BatchBuilder().build({.stream_id = stream_id, .epoch = epoch});
}

}  // namespace tidemark
