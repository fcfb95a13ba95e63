#include "recovery/archiving/archive_exchange.h"

namespace tidemark {

void ArchiveExchange::select_archive(const std::string& url) {
  if (url == url_) return;
  *this = {};
  url_ = url;
}

pb::ExchangeArchiveState::Reply ArchiveExchange::exchange_state(const pb::ExchangeArchiveState& request) {
  select_archive(request.url());
  for (const auto& stream : request.streams()) {
    if (!reports_.contains(stream.id())) archived_positions_[stream.id()] = from_proto(stream.archived_position());
  }
  if (auto points = archive::find_retained_points(request)) retention_ = std::move(points);
  scrub_id_ = request.scrub_id();
  pb::ExchangeArchiveState::Reply reply;
  for (const auto& [stream_id, report] : reports_) *reply.add_streams() = report;
  return reply;
}

void ArchiveExchange::set_report(const std::string& url, pb::StreamArchiveReport report) {
  select_archive(url);
  const StreamId stream_id = report.stream_id();
  if (report.has_position()) archived_positions_[stream_id] = from_proto(report.position());
  reports_[stream_id] = std::move(report);
}

StreamPosition ArchiveExchange::get_archived_position(const std::string& url, StreamId stream_id) const {
  const auto entry = archived_positions_.find(stream_id);
  return url != url_ || entry == archived_positions_.end() ? StreamPosition() : entry->second;
}

}  // namespace tidemark
