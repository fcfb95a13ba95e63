// A primary's registration, draining and revocation of NBD connections.
#pragma once

#include "recovery/replication/replicator.h"

namespace tidemark {

// Lives for one view. See "Exports" in docs/internals/copies.md.
class ConnectionFencer {
 public:
  ConnectionFencer(const RecordedStream& stream, const ConnectionTable& table, Replicator& replicator);

  // Returns the connection's identifier once every in-sync copy has it. Each call yields a new one, so a delayed
  // duplicate cannot undo a revocation.
  Task<Result<uint64_t>> register_connection(pb::ExportConnection connection);
  // Succeeds once each earlier connection to the same export is confirmed open, or is removed on every in-sync copy.
  // kUnavailable while one is still draining.
  Task<Status> fence_earlier_connections(uint64_t connection_id);

 private:
  // Connection identifiers by the name and incarnation of their appliance.
  using ConnectionGroups = std::map<std::pair<std::string, uint64_t>, std::vector<uint64_t>>;

  // Removes the connections that have ended. Returns whether the others are confirmed open. With `writer`, those that
  // could close without its noticing cannot write again.
  Task<Result<bool>> drain_connections(ConnectionGroups::value_type group, std::optional<pb::ExportConnection> writer);
  Task<Status> drain_or_revoke_connections(ConnectionGroups::value_type group, pb::ExportConnection writer);
  Task<Result<bool>> wait_for_appliance_failure(std::string appliance);
  void remove_connection(uint64_t connection_id);
  Task<> remove_ended_connections_periodically();

  const RecordedStream& stream_;
  const ConnectionTable& table_;
  Replicator& replicator_;
  uint64_t last_connection_id_;
  TaskScope tasks_;
};

// kConflict if the connection is revoked. The pointer is valid until the caller suspends.
Result<const ConnectionTable::Entry*> find_connection(const ConnectionTable& table, uint64_t connection_id);

}  // namespace tidemark
