#include "recovery/exports/connection_table.h"

namespace tidemark {

void ConnectionTable::apply_change(const pb::ConnectionChange& change) {
  if (change.has_snapshot_view()) {
    entries_.clear();
    view_ = change.snapshot_view();
  } else if (change.has_registration()) {
    entries_[change.connection_id()] = {change.registration(), change.lowest_pending_request_id()};
  } else if (change.is_removal()) {
    entries_.erase(change.connection_id());
  } else if (const auto found = entries_.find(change.connection_id()); found != entries_.end()) {
    Entry& entry = found->second;
    entry.applied_writes[change.applied_write().request_id()] = from_proto(change.applied_write().position());
    entry.lowest_pending_request_id = std::max(entry.lowest_pending_request_id, change.lowest_pending_request_id());
    entry.applied_writes.erase(entry.applied_writes.begin(),
                               entry.applied_writes.lower_bound(entry.lowest_pending_request_id));
  }
}

std::vector<pb::ConnectionChange> ConnectionTable::build_snapshot() const {
  std::vector<pb::ConnectionChange> changes(1);
  changes.front().set_snapshot_view(view_);
  for (const auto& [connection_id, entry] : entries_) {
    pb::ConnectionChange change;
    change.set_connection_id(connection_id);
    change.set_lowest_pending_request_id(entry.lowest_pending_request_id);
    *change.mutable_registration() = entry.connection;
    changes.push_back(change);
    for (const auto& [request_id, position] : entry.applied_writes) {
      change.mutable_applied_write()->set_request_id(request_id);
      *change.mutable_applied_write()->mutable_position() = to_proto(position);
      changes.push_back(change);
    }
  }
  return changes;
}

void ConnectionTable::begin_view(uint64_t view, uint64_t restart_view, StreamPosition tail_position) {
  if (view_ < restart_view) entries_.clear();
  for (auto& [connection_id, entry] : entries_) {
    std::erase_if(entry.applied_writes, [tail_position](const auto& write) { return write.second > tail_position; });
  }
  view_ = view;
}

}  // namespace tidemark
