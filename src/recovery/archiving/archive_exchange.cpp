#include "recovery/archiving/archive_exchange.h"

namespace tidemark {

void ArchiveExchange::select_archive(const std::string& url, uint64_t directory_id) {
  if (url != state_.url || directory_id != state_.directory_id) state_ = {url, directory_id};
}

pb::ExchangeArchiveState::Reply ArchiveExchange::exchange_state(const pb::ExchangeArchiveState& request) {
  select_archive(request.url(), request.directory_id());
  for (const auto& stream : request.streams()) {
    if (!state_.reports.contains(stream.id()))
      state_.archived_positions[stream.id()] = from_proto(stream.archived_position());
  }
  if (auto points = archive::find_retained_points(request)) state_.retention = std::move(points);
  state_.lowest_covered_gsn = request.has_lowest_covered_gsn() ? from_proto(request.lowest_covered_gsn()) : kMaximumGsn;
  state_.scrub_id = request.scrub_id();
  state_.is_verified |= !request.is_directory_unverified();
  state_.restartable_stream_ids = {request.restartable_stream_ids().begin(), request.restartable_stream_ids().end()};
  state_exchanged_.notify_all();
  pb::ExchangeArchiveState::Reply reply;
  for (const auto& [stream_id, report] : state_.reports) *reply.add_streams() = report;
  return reply;
}

void ArchiveExchange::set_report(const pb::ArchiveLocation& location, pb::StreamArchiveReport report) {
  select_archive(location.url(), location.directory_id());
  const StreamId stream_id = report.stream_id();
  if (report.has_position()) state_.archived_positions[stream_id] = from_proto(report.position());
  state_.reports[stream_id] = std::move(report);
}

StreamPosition ArchiveExchange::get_archived_position(const pb::ArchiveLocation& location, StreamId stream_id) const {
  const auto entry = state_.archived_positions.find(stream_id);
  return !is_selected(location) || entry == state_.archived_positions.end() ? StreamPosition() : entry->second;
}

bool ArchiveExchange::may_write(const pb::ArchiveLocation& location, StreamId stream_id,
                                pb::LogContinuity::State continuity) const {
  if (!is_selected(location)) return false;
  if (continuity == pb::LogContinuity::STATE_UNVERIFIABLE) return state_.restartable_stream_ids.contains(stream_id);
  return state_.is_verified &&
         (continuity == pb::LogContinuity::STATE_EMPTY || continuity == pb::LogContinuity::STATE_CONTINUED);
}

}  // namespace tidemark
