// The clients that may have cached a volume's content: the connected ones, and those that can reconnect.
#pragma once

#include <map>
#include <string>

#include "nbd/connection_registry.h"
#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

// A client is *interrupted* if the splitter, and not the client, ended its last connection. It stays in the volume's
// state until it exits, or reconnects and disconnects. A restore makes every client in the state *stale*. The caller
// stores the state.
class VolumeClients {
 public:
  // Of the processes that have ordered a restore, and so know of it; see format_process_key.
  using CallerKeys = google::protobuf::RepeatedPtrField<std::string>;

  struct ConnectionSummary {
    bool is_ended_by_client = false;
    bool has_only_flushed = false;
    bool has_generation = false;
  };

  explicit VolumeClients(pb::VolumeState& state) : state_(state) {}

  ConnectionRegistry& get_connections() { return connections_; }

  // Returns the identity under which the connection is recorded.
  std::string add_connection(std::string identity);
  // Clients without a process identity cannot be told apart, so only the operator removes the interrupted ones, with a
  // connection that `has_only_flushed`. For stale ones it must also have presented the generation.
  void remove_connection(const std::string& identity, ConnectionSummary summary);
  // Some clients react to an error by reconnecting, with their cache. So a client whose write a failover or restore has
  // refused stays in the state when it disconnects, until one of its writes is admitted. It does not prevent a
  // rollback.
  void set_write_refused(const std::string& identity, bool is_refused);
  // Returns why a rollback must not begin, or an empty string.
  std::string find_rollback_refusal(const CallerKeys& callers = {}) const;

  uint64_t get_restore_generation() const { return state_.clients().restore_generation(); }
  // Call it before the content is replaced. Open connections then fail every request.
  void begin_restore_generation(uint64_t generation);
  void forget_stale_callers(const CallerKeys& callers);
  // Whether the client may have cached content of an earlier generation.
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
