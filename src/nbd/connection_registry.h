// The client connections of this process whose writes a later connection must not overtake.
#pragma once

#include <map>
#include <vector>

#include "base/synchronization.h"
#include "nbd/client_connection.h"

namespace tidemark {

// Runtime thread only. Handles increase from 1.
class ConnectionRegistry {
 public:
  // A null `connection` is open until it is removed.
  uint64_t add_connection(ClientConnection* connection, Attachment attachment);
  // Call it when the connection's last request has finished.
  void remove_connection(uint64_t handle);
  bool contains_connection(uint64_t handle) const { return entries_.contains(handle); }

  // Returns when each of the connections is confirmed open, or removed.
  Task<Status> drain_closed_connections(std::vector<uint64_t> handles);
  // Closes the connections that `handle` supersedes, and drains those and the closed ones that were added before it.
  Task<Status> fence_earlier_connections(uint64_t handle);

 private:
  struct Entry {
    ClientConnection* connection = nullptr;
    Attachment attachment;
  };

  Task<> drain_if_closed(uint64_t handle);

  std::map<uint64_t, Entry> entries_;
  uint64_t last_handle_ = 0;
  Signal connection_removed_;
};

}  // namespace tidemark
