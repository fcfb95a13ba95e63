// The clients that may have cached a volume's content: the connected ones, and those that can reconnect.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "io/files/file_system.h"
#include "nbd/connection_registry.h"
#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

// A client stays in the volume's state until each of its connections has ended with NBD_CMD_DISC, or the operator
// confirms that it has stopped. One that presents the restore generation also leaves when its process exits. A restore
// makes every client in the state *stale*. The caller stores the state.
class VolumeClients {
 public:
  // Of the processes that have ordered a restore; see format_process_key.
  using CallerKeys = google::protobuf::RepeatedPtrField<std::string>;
  // An attachment's identifier, or else 0 and an identity.
  using ClientKey = std::pair<uint64_t, std::string>;

  struct StartConditions {
    bool may_have_lost_writes = false;  // Acknowledged ones, in a power loss.
    bool was_stopped_cleanly = false;
    uint64_t random_id = 0;
  };

  explicit VolumeClients(pb::VolumeState& state) : state_(state) {}

  ConnectionRegistry& get_connections() { return connections_; }

  // Call it when the state is loaded. `backup_file`, which may be null, keeps a copy of the clients that stays when the
  // state file is lost or replaced. `random_id` identifies this process.
  void load_backup(std::unique_ptr<VolatileFile> backup_file, uint64_t random_id);
  // Call it after load_backup, with the content of the RemoteClientRecord. That replaces the backup after a reboot.
  void load_remote_run_id(uint64_t remote_run_id);
  // Returns what the RemoteClientRecord must hold once the state has been stored.
  uint64_t get_remote_run_id() const;
  // `run_id` is from write_path/published_runs.h. If the state lacks it, remote clients have used another copy of the
  // host, and it begins a restore generation.
  void check_published_run(uint64_t run_id, bool is_served, uint64_t random_id);
  // Call it before the volume is served. It begins a restore generation, and returns true, if clients may have cached
  // other content.
  bool resume(StartConditions conditions);
  // Call it after the state has been stored.
  void write_backup();

  ClientKey add_connection(std::string identity, Attachment attachment);
  // Whether the loaded state has the entry of `key`, and no connection has changed it since.
  bool is_stored(const ClientKey& key) const { return unchanged_keys_.contains(key); }
  void remove_connection(const ClientKey& key, ConnectionEnd end, bool has_transferred_data, bool was_stale = false,
                         uint64_t attachment_sequence = 0);
  // Returns nullopt while a remote client is connected. Otherwise pass it to note_remote_sync, after a sync of the
  // volume.
  std::optional<uint64_t> begin_remote_sync() const;
  void note_remote_sync(uint64_t token);
  // Some clients react to an error by reconnecting, with their cache. So a client whose request has failed because of a
  // failover, a restore, a refused disk or a storage error stays in the state when it disconnects, until one of its
  // writes is admitted. It does not prevent a rollback.
  void set_write_refused(const ClientKey& key, bool is_refused);
  // Returns why a rollback must not begin, or an empty string.
  std::string find_rollback_refusal(const CallerKeys& callers = {}, bool forgets_clients = false) const;

  uint64_t get_restore_generation() const { return state_.clients().restore_generation(); }
  // Call it before the content is replaced. Open connections then fail every request.
  void begin_restore_generation(uint64_t generation);
  // Begins a generation after a fault has discarded acknowledged writes. Restarted processes need no confirmation.
  void note_lost_writes(uint64_t generation);
  // The operator has confirmed that every client without a connection has stopped.
  void forget_lost_clients();
  // For a replaced disk, before its restore generation: remote clients outlive its state file and its machine.
  void assume_remote_client_if_unrecorded();
  // Only those that have themselves closed each of their connections.
  void forget_stale_callers(const CallerKeys& callers);
  // Whether the client may have cached content of an earlier generation.
  bool is_stale(const std::string& identity) const;
  // Whether a stale client stays stale after its restart.
  bool needs_confirmation() const;
  // Describes the clients that make new processes without the generation stale, now or after a pending restore.
  std::vector<std::string> list_unconfirmed_clients(bool is_restore_pending, bool serves_tcp) const;

  // Of open exports, including those that are still negotiating.
  uint32_t export_count = 0;
  // For the host's inventory: this process, once the stored state lists it as having served a remote client.
  uint64_t published_run_id = 0;

 private:
  struct ConnectedClient {
    uint32_t connection_count = 0;
    ConnectionEnd worst_end = ConnectionEnd::kDetached;  // Of its earlier connections.
    uint32_t stale_connection_count = 0;
    bool has_outlived_process = false;  // A request has arrived after the exit of the process that connected.
    uint64_t detached_sequence = 0;     // The highest one with which the attachment has detached.
  };

  pb::VolumeState::Client* find_client(const ClientKey& key);
  // Erases the matching clients that have no connection.
  void erase_clients(const std::function<bool(const pb::VolumeState::Client&)>& predicate);
  void erase_redundant_clients();
  void set_generation(uint64_t generation);
  // Returns false if the state lists it already.
  bool add_remote_run(uint64_t run_id);
  bool has_remote_entry() const;
  void merge_clients(const pb::VolumeState::Clients& clients);

  pb::VolumeState& state_;
  ConnectionRegistry connections_;
  std::map<ClientKey, ConnectedClient> connected_clients_;
  std::set<ClientKey> unchanged_keys_;
  std::unique_ptr<VolatileFile> backup_file_;
  uint64_t remote_connection_total_ = 0;
  bool is_other_disk_ = false;
  uint64_t run_id_ = 0;
  uint64_t backup_run_id_ = 0;  // At the start.
  uint64_t remote_run_id_ = 0;  // Likewise.
};

}  // namespace tidemark::splitter
