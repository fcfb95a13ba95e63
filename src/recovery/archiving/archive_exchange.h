// What the copies of one group on an appliance exchange with its coordinator about the archive.
#pragma once

#include <map>
#include <optional>

#include "archive/retained_points.h"
#include "base/synchronization.h"

namespace tidemark {

// Forgets everything when it is used with another directory.
class ArchiveExchange {
 public:
  pb::ExchangeArchiveState::Reply exchange_state(const pb::ExchangeArchiveState& request);
  void set_report(const pb::ArchiveLocation& location, pb::StreamArchiveReport report);
  void remove_report(StreamId stream_id) { state_.reports.erase(stream_id); }

  // Returns the zero position while it is unknown.
  StreamPosition get_archived_position(const pb::ArchiveLocation& location, StreamId stream_id) const;
  std::optional<archive::RetainedPoints> find_retention(const pb::ArchiveLocation& location) const {
    return is_selected(location) ? state_.retention : std::nullopt;
  }
  // Whether the coordinator lets a stream in the state `continuity` begin to write to `location`.
  bool may_write(const pb::ArchiveLocation& location, StreamId stream_id, pb::LogContinuity::State continuity) const;
  // As in pb::StreamArchiveReport.
  uint64_t get_lost_term(StreamId stream_id) const {
    const auto entry = state_.reports.find(stream_id);
    return entry == state_.reports.end() ? 0 : entry->second.lost_term();
  }
  // As in pb::ExchangeArchiveState.
  Gsn get_lowest_covered_gsn() const { return state_.lowest_covered_gsn; }
  uint64_t get_scrub_id() const { return state_.scrub_id; }
  // Notified when a stream begins to fetch from the archive, which waits for an upload.
  Signal& get_fetch_signal() { return fetch_started_; }
  // Notified when may_write can have changed.
  Signal& get_exchange_signal() { return state_exchanged_; }

 private:
  struct DirectoryState {
    std::string url;
    uint64_t directory_id = 0;  // As in pb::ArchiveLocation.
    std::map<StreamId, StreamPosition> archived_positions;
    std::map<StreamId, pb::StreamArchiveReport> reports;
    std::optional<archive::RetainedPoints> retention;
    Gsn lowest_covered_gsn = kMaximumGsn;
    uint64_t scrub_id = 0;
    bool is_verified = false;  // By any coordinator so far.
    std::set<StreamId> restartable_stream_ids;
  };

  bool is_selected(const pb::ArchiveLocation& location) const {
    return location.url() == state_.url && location.directory_id() == state_.directory_id;
  }
  void select_archive(const std::string& url, uint64_t directory_id);

  DirectoryState state_;
  Signal fetch_started_;
  Signal state_exchanged_;
};

}  // namespace tidemark
