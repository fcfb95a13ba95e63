#include "nbd/connection_registry.h"

#include "base/check.h"
#include "base/task_scope.h"

namespace tidemark {

uint64_t ConnectionRegistry::add_connection(ClientConnection* connection, Attachment attachment) {
  entries_[++last_handle_] = {connection, attachment};
  return last_handle_;
}

void ConnectionRegistry::remove_connection(uint64_t handle) {
  entries_.erase(handle);
  connection_removed_.notify_all();
}

Task<Status> ConnectionRegistry::drain_closed_connections(std::vector<uint64_t> handles) {
  TaskScope drains;
  for (const uint64_t handle : handles) drains.spawn(drain_if_closed(handle));
  co_await drains.wait_until_empty();
  co_return Status();
}

Task<> ConnectionRegistry::drain_if_closed(uint64_t handle) {
  const auto entry = entries_.find(handle);
  if (entry == entries_.end() || entry->second.connection == nullptr) co_return;
  if (co_await entry->second.connection->confirm_open()) co_return;
  TIDEMARK_PROBE("closed_connection_drained");
  while (contains_connection(handle)) co_await connection_removed_.wait();
}

Task<Status> ConnectionRegistry::fence_earlier_connections(uint64_t handle) {
  const Attachment attachment = entries_.at(handle).attachment;
  std::vector<uint64_t> handles;
  for (const auto& [other_handle, other] : entries_) {
    const bool is_superseded = attachment.supersedes(other.attachment);
    if (is_superseded) other.connection->close();
    if (is_superseded || other_handle < handle) handles.push_back(other_handle);
  }
  co_return co_await drain_closed_connections(std::move(handles));
}

}  // namespace tidemark
