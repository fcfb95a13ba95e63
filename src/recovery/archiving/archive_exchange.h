// What the copies of one group on an appliance exchange with its coordinator about the archive.
#pragma once

#include <map>
#include <optional>

#include "archive/retained_points.h"
#include "base/synchronization.h"

namespace tidemark {

// Forgets everything when it is used with another URL.
class ArchiveExchange {
 public:
  pb::ExchangeArchiveState::Reply exchange_state(const pb::ExchangeArchiveState& request);
  void set_report(const std::string& url, pb::StreamArchiveReport report);
  void remove_report(StreamId stream_id) { reports_.erase(stream_id); }

  // Returns the zero position while it is unknown.
  StreamPosition get_archived_position(const std::string& url, StreamId stream_id) const;
  std::optional<archive::RetainedPoints> find_retention(const std::string& url) const {
    return url == url_ ? retention_ : std::nullopt;
  }
  // As in pb::StreamArchiveReport.
  uint64_t get_lost_term(StreamId stream_id) const {
    const auto entry = reports_.find(stream_id);
    return entry == reports_.end() ? 0 : entry->second.lost_term();
  }
  uint64_t get_scrub_id() const { return scrub_id_; }
  // Notified when a stream begins to fetch from the archive, which waits for an upload.
  Signal& get_fetch_signal() { return fetch_started_; }

 private:
  void select_archive(const std::string& url);

  std::string url_;
  std::map<StreamId, StreamPosition> archived_positions_;
  std::map<StreamId, pb::StreamArchiveReport> reports_;
  std::optional<archive::RetainedPoints> retention_;
  uint64_t scrub_id_ = 0;
  Signal fetch_started_;
};

}  // namespace tidemark
