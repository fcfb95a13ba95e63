#include "journal/log/log_queries.h"

#include "journal/integrity/lost_data.h"
#include "journal/log/reencoder.h"

namespace tidemark::journal {
namespace {

// Calls `visit(segment, frame)` for the frames of the spans that satisfy `is_relevant`, from segment `first_index` on,
// until it returns false. A segment is skipped if its total span does not satisfy `is_relevant`.
template <typename Predicate, typename Visitor>
Status visit_frames(const View& view, size_t first_index, Predicate is_relevant, Visitor visit) {
  for (size_t segment_index = first_index; segment_index < view.get_segment_count(); ++segment_index) {
    const Segment& segment = view.get_segment(segment_index);
    if (segment.is_empty() || !is_relevant(segment.descriptor.total)) continue;
    ASSIGN_OR_RETURN(const std::vector<LogSpan> spans, load_spans_or_record_damage(segment, *view.damage_log));
    for (size_t index = 1; index < spans.size(); ++index) {
      if (!is_relevant(spans[index])) continue;
      for (FrameScanner scanner(segment, spans[index - 1].end_offset, spans[index].end_offset); !scanner.has_ended();) {
        ASSIGN_OR_RETURN(const Frame frame, read_frame_or_record_damage(scanner, segment, *view.damage_log));
        ASSIGN_OR_RETURN(const bool continues, visit(segment, frame));
        if (!continues) return {};
      }
    }
  }
  return {};
}

// Returns the frame's batch as another copy can append it.
Result<Batch> export_batch(const View& view, const Segment& segment, const Frame& frame) {
  Status status = verify_frame_data(frame, segment, *view.damage_log);
  if (status) {
    Result<Batch> batch = expand_deltas(view, frame.batch);
    if (batch) return batch;
    status = std::unexpected(batch.error());
  }
  if (!is_loss(*view.damage_log, status)) return std::unexpected(status.error());
  TIDEMARK_PROBE("journal_records_lost");
  ASSIGN_OR_RETURN(const Batch marked, mark_lost_records(view, frame.batch));
  return expand_deltas(view, marked);
}

void store_last_label(const LogSpan& span, pb::FindLabel::Reply& reply) {
  if (span.has_labels()) *reply.mutable_preceding() = to_proto(Point{span.last_gsn, to_wall_time(span.last_time_us)});
}

}  // namespace

Result<std::vector<Batch>> read_batches(const View& view, StreamPosition after, size_t maximum_bytes) {
  const StreamPosition trimmed_position = view.get_segment(0).descriptor.start.last_position;
  if (after < trimmed_position) {
    return make_error(ErrorCode::kTrimmed, "position={} precedes last_trimmed_position={}", after, trimmed_position);
  }
  const auto has_later_batch = [&](const LogSpan& span) { return span.last_position > after; };
  std::vector<Batch> batches;
  size_t total_bytes = 0;
  const Status status = visit_frames(view, view.find_segment(has_later_batch), has_later_batch,
                                     [&](const Segment& segment, const Frame& frame) -> Result<bool> {
                                       if (frame.batch.get_header().get_position() <= after) return true;

                                       ASSIGN_OR_RETURN(Batch batch, export_batch(view, segment, frame));
                                       total_bytes += batch.get_bytes().size();
                                       if (!batches.empty() && total_bytes > maximum_bytes) return false;
                                       batches.push_back(std::move(batch));
                                       return total_bytes < maximum_bytes;
                                     });
  // An error is thus always about the batch that follows `after`, or about its span.
  if (batches.empty()) RETURN_IF_ERROR(status);
  return batches;
}

Result<pb::ListWrites::Reply> list_writes(const View& view, const pb::ListWrites& request) {
  const Gsn after = from_proto(request.after());
  pb::ListWrites::Reply reply;
  const auto add_writes = [&](const Segment&, const Frame& frame) -> Result<bool> {
    return append_writes(frame.batch, request, reply) && !is_reply_full(request, reply);
  };
  RETURN_IF_ERROR(visit_frames(
      view, view.find_segment([&](const LogSpan& span) { return span.last_gsn > after; }),
      [&](const LogSpan& span) { return span.record_count != 0 && span.last_gsn > after; }, add_writes));
  return reply;
}

Result<pb::FindLabel::Reply> find_label(const View& view, const pb::FindLabel& request) {
  const auto has_following = [&](const LogSpan& span) {
    return span.has_labels() && exceeds_key({span.last_gsn, to_wall_time(span.maximum_time_us)}, request);
  };
  pb::FindLabel::Reply reply;
  size_t segment_index = 0;
  LogSpan preceding_span;
  for (; segment_index < view.get_segment_count(); ++segment_index) {
    const LogSpan& total = view.get_segment(segment_index).descriptor.total;
    if (has_following(total)) break;
    if (total.has_labels()) preceding_span = total;
  }
  store_last_label(preceding_span, reply);
  if (segment_index == view.get_segment_count()) return reply;

  const Segment& segment = view.get_segment(segment_index);
  ASSIGN_OR_RETURN(const std::vector<LogSpan> spans, load_spans_or_record_damage(segment, *view.damage_log));
  size_t index = 1;
  for (; !has_following(spans.at(index)); ++index) store_last_label(spans[index], reply);
  Gsn highest_gsn = spans[index - 1].last_gsn;
  FrameScanner scanner(segment, spans[index - 1].end_offset, spans[index].end_offset);
  while (true) {
    ASSIGN_OR_RETURN(const Frame frame, read_frame_or_record_damage(scanner, segment, *view.damage_log));
    if (search_labels(frame.batch, request, highest_gsn, reply)) return reply;
  }
}

}  // namespace tidemark::journal
