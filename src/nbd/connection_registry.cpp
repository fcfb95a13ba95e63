#include "nbd/connection_registry.h"

#include <algorithm>

#include "base/check.h"
#include "nbd/client_identity.h"

namespace tidemark {

uint64_t ConnectionRegistry::add_connection(ClientConnection* connection, Attachment attachment,
                                            std::string export_name) {
  entries_[++last_handle_] = {connection, attachment, std::move(export_name)};
  return last_handle_;
}

void ConnectionRegistry::remove_connection(uint64_t handle) {
  entries_.erase(handle);
  connection_removed_.notify_all();
}

void ConnectionRegistry::close_connections() {
  std::vector<uint64_t> handles;
  handles.reserve(entries_.size());
  for (const auto& [handle, entry] : entries_) handles.push_back(handle);
  for (const uint64_t handle : handles) {
    const auto entry = entries_.find(handle);
    if (entry != entries_.end() && entry->second.connection != nullptr) entry->second.connection->close();
  }
}

std::vector<ConnectionRegistry::OpenConnection> ConnectionRegistry::list_open_connections() const {
  std::vector<OpenConnection> connections;
  for (const auto& [handle, entry] : entries_) {
    if (is_closed(handle)) continue;
    const std::string identity = entry.connection == nullptr ? "" : entry.connection->get_client_identity();
    connections.push_back({entry.export_name, identity.empty() ? kUnknownClientIdentity : describe_client(identity)});
  }
  return connections;
}

Status ConnectionRegistry::begin_write(uint64_t handle) {
  const auto found = entries_.find(handle);
  if (found == entries_.end()) return {};
  Entry& entry = found->second;
  if (entry.is_revoked) {
    entry.connection->close();
    return make_error(ErrorCode::kConflict, "a later connection has written");
  }
  if (std::exchange(entry.has_written, true)) return {};
  for (const auto& [other_handle, other] : entries_) {
    if (other_handle < handle && other.export_name == entry.export_name)
      entry.predecessor_handles.push_back(other_handle);
  }
  return {};
}

bool ConnectionRegistry::is_closed(uint64_t handle) const {
  const auto entry = entries_.find(handle);
  return entry != entries_.end() && entry->second.connection != nullptr && entry->second.connection->is_closed();
}

bool ConnectionRegistry::has_closed_predecessor(uint64_t handle) {
  const auto entry = entries_.find(handle);
  if (entry == entries_.end()) return false;
  std::vector<uint64_t>& handles = entry->second.predecessor_handles;
  std::erase_if(handles, [this](uint64_t other_handle) { return !contains_connection(other_handle); });
  return std::ranges::any_of(handles, [this](uint64_t other_handle) { return is_closed(other_handle); });
}

Task<Status> ConnectionRegistry::drain_predecessors(uint64_t handle) {
  return drain_closed_connections(entries_.at(handle).predecessor_handles);
}

Task<Status> ConnectionRegistry::drain_closed_connections(std::vector<uint64_t> handles) {
  std::erase_if(handles, [this](uint64_t handle) { return !is_closed(handle); });
  for (const uint64_t handle : handles) entries_.at(handle).connection->note_waiting_connection();
  for (const uint64_t handle : handles) {
    TIDEMARK_PROBE("closed_connection_drained");
    while (contains_connection(handle)) co_await connection_removed_.wait();
  }
  co_return Status();
}

void ConnectionRegistry::revoke_writes(const std::vector<uint64_t>& handles) {
  for (const uint64_t handle : handles) {
    const auto entry = entries_.find(handle);
    // The writes of a connection that is known to be closed are drained instead.
    if (entry == entries_.end() || entry->second.connection == nullptr || is_closed(handle)) continue;
    entry->second.is_revoked = true;
    if (entry->second.has_written) entry->second.connection->close();
  }
}

void ConnectionRegistry::revoke_remote_writers(std::vector<uint64_t> handles, Attachment writer) {
  std::erase_if(handles, [&](uint64_t handle) {
    const auto entry = entries_.find(handle);
    return entry == entries_.end() || entry->second.connection == nullptr || !entry->second.connection->is_remote() ||
           writer.is_parallel_to(entry->second.attachment);
  });
  revoke_writes(handles);
}

Task<Status> ConnectionRegistry::fence_earlier_connections(uint64_t handle) {
  const Attachment attachment = entries_.at(handle).attachment;
  std::vector<uint64_t> handles;
  for (const auto& [other_handle, other] : entries_) {
    const bool is_superseded = attachment.supersedes(other.attachment);
    if (is_superseded) other.connection->close();
    if (is_superseded || other_handle < handle) handles.push_back(other_handle);
  }
  revoke_remote_writers(handles, attachment);
  co_return co_await drain_closed_connections(std::move(handles));
}

}  // namespace tidemark
