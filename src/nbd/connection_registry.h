// The client connections of this process whose writes a later connection must not overtake.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/synchronization.h"
#include "base/task.h"
#include "nbd/client_connection.h"

namespace tidemark {

// Runtime thread only. Handles increase from 1.
class ConnectionRegistry {
 public:
  struct OpenConnection {
    std::string export_name;
    std::string client_description;
  };

  // A null `connection` is open until it is removed.
  uint64_t add_connection(ClientConnection* connection, Attachment attachment, std::string export_name = "");
  // Call it when the connection's last request has finished.
  void remove_connection(uint64_t handle);
  void close_connections();
  bool contains_connection(uint64_t handle) const { return entries_.contains(handle); }
  // Omits the connections that their client has closed, even if requests remain.
  std::vector<OpenConnection> list_open_connections() const;

  // Call it before each write. If the connection's writes are revoked, it closes it and returns kConflict.
  Status begin_write(uint64_t handle);
  // Whether a write must first await drain_predecessors, because an earlier connection to its export is closed.
  bool has_closed_predecessor(uint64_t handle);
  Task<Status> drain_predecessors(uint64_t handle);
  // Returns when each of the connections that is closed now is removed.
  Task<Status> drain_closed_connections(std::vector<uint64_t> handles);

  // Closes each connection now if it has begun a write, and otherwise at its first one.
  void revoke_writes(const std::vector<uint64_t>& handles);
  // For the first write of a later connection. Nothing proves that a remote connection is open, so it must not write
  // again, unless its client has declared it parallel to `writer`.
  void revoke_remote_writers(std::vector<uint64_t> handles, Attachment writer);
  // Closes the connections that `handle` supersedes, revokes the earlier remote ones, and drains all that are closed.
  Task<Status> fence_earlier_connections(uint64_t handle);

 private:
  struct Entry {
    ClientConnection* connection = nullptr;
    Attachment attachment;
    std::string export_name;
    std::vector<uint64_t> predecessor_handles;
    bool has_written = false;
    bool is_revoked = false;
  };

  bool is_closed(uint64_t handle) const;

  std::map<uint64_t, Entry> entries_;
  uint64_t last_handle_ = 0;
  Signal connection_removed_;
};

}  // namespace tidemark
