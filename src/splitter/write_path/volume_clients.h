// The clients that may have cached a volume's content: the connected ones, and those that can reconnect.
#pragma once

#include <map>
#include <string>

#include "nbd/connection_registry.h"
#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

// A client is *interrupted* if the splitter, and not the client, ended its last connection. It stays in the volume's
// state until it exits, or reconnects and disconnects. The caller stores the state.
class VolumeClients {
 public:
  explicit VolumeClients(pb::VolumeState& state) : state_(state) {}

  ConnectionRegistry& get_connections() { return connections_; }

  // Returns the identity under which the connection is recorded. A stale address stays so until one of its
  // connections `has_generation`.
  std::string add_connection(std::string identity, bool has_generation);
  // A client without a process identity cannot be recognized, so any connection that `has_modified` the volume, by a
  // write or a flush, replaces the interrupted ones.
  void remove_connection(const std::string& identity, bool has_client_disconnected, bool has_modified);
  // Returns why a rollback must not begin, or an empty string.
  std::string find_rollback_refusal() const;

  uint64_t get_restore_generation() const { return state_.clients().restore_generation(); }
  // Call it before the content is replaced. Clients of the previous generation then fail every request.
  void begin_restore_generation(uint64_t generation);
  // Whether the client has reconnected with content from an earlier generation.
  bool is_stale(const std::string& identity) const;

  // Of open exports, including those that are still negotiating.
  uint32_t export_count = 0;

 private:
  struct ConnectedClient {
    uint32_t connection_count = 0;
    bool is_interrupted = false;
  };

  const pb::VolumeState::Client* find_client(const std::string& identity) const;

  pb::VolumeState& state_;
  ConnectionRegistry connections_;
  std::map<std::string, ConnectedClient> connected_clients_;
};

}  // namespace tidemark::splitter
