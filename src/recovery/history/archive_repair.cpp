#include "recovery/history/archive_repair.h"

#include "journal/frames/format.h"
#include "journal/journal.pb.h"
#include "recovery/archiving/log_continuity.h"

namespace tidemark {
namespace {

// Returns the oldest readable GSN from `first_gsn` on, or kMaximumGsn.
Gsn find_oldest_image(const archive::StreamView& view, Gsn first_gsn) {
  for (const archive::GsnInterval& interval : view.graph.list_readable_intervals()) {
    if (interval.last >= first_gsn) return std::max(first_gsn, get_next_gsn(interval.after));
  }
  return kMaximumGsn;
}

}  // namespace

Task<Result<Buffer>> read_archived_repair_data(const RecordedStream& stream, uint64_t history_id,
                                               pb::StreamSummary tail, std::string encoded_request) {
  pb::RepairRequest request;
  CO_RETURN_IF_ERROR(journal::decode_message(to_bytes(encoded_request), "a repair request", request));
  ArchivedImages images(stream);
  CO_ASSIGN_OR_RETURN(const auto view, co_await images.read_own_view());
  const Gsn at = find_oldest_image(*view, from_proto(request.record_gsn()));
  const std::vector extents{from_proto(request.extent())};
  CO_ASSIGN_OR_RETURN(const Buffer data,
                      co_await images.read_extents(images.get_own_image(at), request.volume_id(), extents));
  pb::RepairReply reply;
  reply.set_record_data(std::string(to_text(data.get_span())));
  // Without this, the record's checksum must confirm the data.
  if (continues_archived_log(history_id, tail, *view) && !view->graph.may_differ_from_journal(at) &&
      at <= from_proto(request.floor_gsn()) &&
      std::ranges::none_of(request.pins(),
                           [&](const pb::Gsn& pin) {
                             return from_proto(pin) >= from_proto(request.record_gsn()) && from_proto(pin) < at;
                           }) &&
      view->stream.summary().archive_fetches().empty()) {
    pb::RepairReply::RecordSource& source = *reply.mutable_record_source();
    *source.mutable_gsn() = to_proto(at);
    *source.mutable_position() = view->stream.summary().position();
    *source.mutable_summary() = view->stream.summary();
  }
  co_return journal::encode_message(reply);
}

}  // namespace tidemark
