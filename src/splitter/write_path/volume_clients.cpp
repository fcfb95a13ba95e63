#include "splitter/write_path/volume_clients.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/object_bytes.h"
#include "io/system/process_status.h"
#include "nbd/client_identity.h"
#include "nbd/export_request.h"
#include "protocol/repeated_field.h"

namespace tidemark::splitter {
namespace {

constexpr size_t kMaximumNamedClientCount = 8;
using Client = pb::VolumeState::Client;

// The state file's slots have a fixed size, so further clients share entries.
constexpr int kMaximumClientCount = 8;
// The source site can have an earlier run, if later ones have not reached it or its etcd was restored.
constexpr int kMaximumRemoteRunCount = 32;
constexpr const char* kAnyRemoteIdentity = "address unknown";
const VolumeClients::ClientKey kMergedKey{0, "merged"};

VolumeClients::ClientKey get_key(const Client& client) {
  if (is_merged_identity(client.identity())) return kMergedKey;
  return {client.attachment_id(), client.attachment_id() == 0 ? client.identity() : ""};
}

ConnectionEnd get_worst_end(const Client& client) {
  if (client.ending() == Client::ENDING_DETACHED) return ConnectionEnd::kDetached;
  return client.ending() == Client::ENDING_CLOSED ? ConnectionEnd::kClosed : ConnectionEnd::kLost;
}

Client::Ending to_ending(ConnectionEnd end) {
  if (end == ConnectionEnd::kDetached) return Client::ENDING_DETACHED;
  return end == ConnectionEnd::kClosed ? Client::ENDING_CLOSED : Client::ENDING_LOST;
}

// A socket names only the process that connected it, which may have forked or have relayed another client. So an exit
// ends only a client that the restore generation would refuse anyway, or that cannot reconnect.
bool has_ended(const Client& client) { return !client.outlives_process() && has_client_exited(client.identity()); }

// Whether a connection with `identity` may continue `client`.
bool may_continue_client(const Client& client, const std::string& identity) {
  if (client.outlives_process() && !is_remote_identity(client.identity())) return true;
  return may_be_same_client(client.identity(), identity) && !has_ended(client);
}

// Whether `identity` may have inherited the cache of the exited `client` before its writes were lost. A daemon started
// between the two events, and a restarted application starts after them.
bool may_have_lost_writes_of(const Client& client, const std::string& identity) {
  if (client.lost_write_ticks() == 0) return false;
  const std::optional<uint64_t> client_ticks = find_start_ticks(client.identity());
  const std::optional<uint64_t> start_ticks = find_start_ticks(identity);
  return client_ticks && start_ticks && *client_ticks <= *start_ticks && *start_ticks < client.lost_write_ticks();
}

bool is_caller(const Client& client, const VolumeClients::CallerKeys& callers) {
  const std::vector<std::string> keys = list_process_keys(client.identity());
  return !is_merged_identity(client.identity()) && std::ranges::find_first_of(keys, callers) != keys.end();
}

// The file has a 32-bit size, and then the message.
pb::VolumeState::Clients read_backup(VolatileFile& file) {
  uint32_t size_bytes = 0;
  file.read(0, get_mutable_object_bytes(size_bytes));
  const Buffer bytes = Buffer::allocate(std::min<uint64_t>(size_bytes, VolatileFile::kSizeBytes - sizeof(size_bytes)));
  file.read(sizeof(size_bytes), bytes.get_span());
  pb::VolumeState::Clients clients;
  if (!clients.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) clients.Clear();
  return clients;
}

}  // namespace

void VolumeClients::load_backup(std::unique_ptr<VolatileFile> backup_file, uint64_t random_id) {
  backup_file_ = std::move(backup_file);
  const pb::VolumeState::Clients backup = backup_file_ ? read_backup(*backup_file_) : pb::VolumeState::Clients();
  run_id_ = random_id;
  backup_run_id_ = backup.run_id();
  is_other_disk_ = backup.run_id() != 0 && backup.run_id() != state_.clients().run_id() &&
                   backup.run_id() != state_.clients().previous_run_id();
  if (is_other_disk_) return merge_clients(backup);
  for (const Client& client : state_.clients().entries()) unchanged_keys_.insert(get_key(client));
}

void VolumeClients::load_remote_run_id(uint64_t remote_run_id) {
  remote_run_id_ = remote_run_id;
  const pb::VolumeState::Clients& clients = state_.clients();
  if (remote_run_id == 0 || remote_run_id == clients.run_id() || remote_run_id == clients.known_remote_run_id() ||
      backup_run_id_ != 0) {
    return;
  }
  is_other_disk_ = true;
  if (!has_remote_entry()) state_.mutable_clients()->add_entries()->set_identity(kAnyRemoteIdentity);
}

uint64_t VolumeClients::get_remote_run_id() const { return has_remote_entry() ? run_id_ : 0; }

bool VolumeClients::add_remote_run(uint64_t run_id) {
  auto& run_ids = *state_.mutable_clients()->mutable_remote_run_ids();
  if (std::ranges::count(run_ids, run_id) != 0) return false;
  if (run_ids.size() == kMaximumRemoteRunCount) run_ids.erase(run_ids.begin());
  run_ids.Add(run_id);
  return true;
}

void VolumeClients::check_published_run(uint64_t run_id, bool is_served, uint64_t random_id) {
  // Without a run, the state is a new volume's. With this one, its clients have the present content.
  const bool is_unused_since_start = state_.clients().run_id() != 0 && state_.clients().run_id() != run_id_;
  if (!add_remote_run(run_id) || !is_served || !is_unused_since_start) return;
  spdlog::warn("clients_invalidated volume={} cause=other_copy_of_host", state_.volume_name());
  if (!has_remote_entry()) state_.mutable_clients()->add_entries()->set_identity(kAnyRemoteIdentity);
  begin_restore_generation(random_id);
}

bool VolumeClients::has_remote_entry() const {
  return std::ranges::any_of(state_.clients().entries(), is_remote_identity, &Client::identity);
}

bool VolumeClients::resume(StartConditions conditions) {
  const bool is_other_disk = std::exchange(is_other_disk_, false);
  const bool has_remote_client = std::ranges::any_of(state_.clients().entries(), [](const Client& client) {
    return !client.is_stale() && is_remote_identity(client.identity());
  });
  const bool has_lost_remote_write =
      conditions.may_have_lost_writes && has_remote_client && !state_.clients().are_remote_writes_synced();
  if (conditions.was_stopped_cleanly && has_remote_client) state_.mutable_clients()->set_are_remote_writes_synced(true);
  if (!is_other_disk && !has_lost_remote_write) return false;
  spdlog::warn("clients_invalidated volume={} cause={}", state_.volume_name(),
               is_other_disk ? "replaced_disk" : "power_loss");
  is_other_disk ? begin_restore_generation(conditions.random_id) : note_lost_writes(conditions.random_id);
  return true;
}

void VolumeClients::merge_clients(const pb::VolumeState::Clients& clients) {
  state_.mutable_clients()->set_restore_generation(clients.restore_generation());
  state_.mutable_clients()->set_run_id(clients.run_id());
  auto& entries = *state_.mutable_clients()->mutable_entries();
  erase_redundant_clients();
  for (Client client : clients.entries()) {
    if (find_client(get_key(client)) == nullptr && entries.size() >= kMaximumClientCount) {
      client.set_identity(kUnknownClientIdentity);
      client.clear_attachment_id();
    }
    Client* entry = find_client(get_key(client));
    if (entry == nullptr) entry = entries.Add();
    client.set_is_stale(client.is_stale() || entry->is_stale());
    client.set_outlives_process(client.outlives_process() || entry->outlives_process());
    *entry = std::move(client);
  }
}

void VolumeClients::write_backup() {
  if (!backup_file_) return;
  const std::string bytes = state_.clients().SerializeAsString();
  const auto size_bytes = static_cast<uint32_t>(bytes.size());
  backup_file_->write(sizeof(size_bytes), to_bytes(bytes));
  backup_file_->write(0, get_object_bytes(size_bytes));
}

Client* VolumeClients::find_client(const ClientKey& key) {
  auto& clients = *state_.mutable_clients()->mutable_entries();
  const auto client = std::ranges::find(clients, key, get_key);
  return client == clients.end() ? nullptr : &*client;
}

void VolumeClients::erase_clients(const std::function<bool(const Client&)>& predicate) {
  erase_elements(*state_.mutable_clients()->mutable_entries(), [&](const Client& client) {
    return !connected_clients_.contains(get_key(client)) && predicate(client);
  });
}

// No connection can continue the entry of an exited process, so one such entry represents all with the same effect.
void VolumeClients::erase_redundant_clients() {
  std::set<std::tuple<bool, bool, bool, uint64_t>> effects;
  erase_clients([&effects](const Client& client) {
    if (!has_client_exited(client.identity())) return false;
    return !client.outlives_process() ||
           !effects
                .emplace(client.is_stale(), client.is_stale() || client.is_write_refused(),
                         find_start_ticks(client.identity()).has_value(), client.lost_write_ticks())
                .second;
  });
}

void VolumeClients::forget_lost_clients() {
  erase_clients([](const Client&) { return true; });
  // A connected client can then be continued only by its own process, unless it has left that already.
  for (Client& client : *state_.mutable_clients()->mutable_entries()) {
    if (!has_client_exited(client.identity())) client.clear_outlives_process();
  }
}

VolumeClients::ClientKey VolumeClients::add_connection(std::string identity, Attachment attachment) {
  state_.mutable_clients()->set_run_id(run_id_);
  state_.mutable_clients()->set_previous_run_id(backup_run_id_);
  state_.mutable_clients()->set_known_remote_run_id(remote_run_id_);
  // An attachment that presents the generation needs no record to be refused after a restore.
  const uint64_t attachment_id = attachment.has_generation ? attachment.id : 0;
  ClientKey key{attachment_id, attachment_id == 0 ? identity : ""};
  const std::string previous_entry = find_client(key) == nullptr ? "" : find_client(key)->SerializeAsString();
  erase_clients([&](const Client& client) {
    // 0.4.0 recorded an attachment as its process.
    const bool is_replaced = attachment_id != 0 && client.ending() == Client::ENDING_UNKNOWN &&
                             client.identity() == identity && !is_remote_identity(identity);
    return attachment.forgets_clients || is_replaced;
  });
  erase_redundant_clients();
  if (attachment.forgets_clients) {
    spdlog::info("clients_forgotten volume={} caller={:?}", state_.volume_name(), describe_client(identity));
    for (auto& [key, connected] : connected_clients_) {
      connected.worst_end = ConnectionEnd::kDetached;
      // Current clients can share an entry with the stopped ones.
      if (Client* client = find_client(key); client != nullptr && connected.stale_connection_count == 0)
        client->clear_is_stale();
    }
  }
  if (is_remote_identity(identity)) {
    ++remote_connection_total_;
    add_remote_run(run_id_);
    state_.mutable_clients()->clear_are_remote_writes_synced();
  }
  const bool is_stale_connection = !attachment.has_generation && is_stale(identity);
  auto& clients = *state_.mutable_clients()->mutable_entries();
  if (find_client(key) == nullptr && clients.size() >= kMaximumClientCount) {
    const Client* merged = find_client(kMergedKey);
    identity = list_process_keys(identity).empty()
                   ? kUnknownClientIdentity
                   : merge_process_identities(merged == nullptr ? "" : merged->identity(), identity);
    key = is_merged_identity(identity) ? kMergedKey : ClientKey{0, identity};
  }
  Client* client = find_client(key);
  ConnectedClient& connected = connected_clients_[key];
  if (connected.connection_count++ == 0 && client != nullptr) connected.worst_end = get_worst_end(*client);
  if (is_stale_connection) ++connected.stale_connection_count;
  if (client == nullptr) client = clients.Add();
  client->set_attachment_id(key.first);
  client->set_identity(std::move(identity));
  client->set_ending(Client::ENDING_LOST);
  if (!attachment.has_generation && !is_stale_connection && !detaches_by_closing(client->identity()))
    client->set_outlives_process(true);
  if (client->SerializeAsString() != previous_entry) unchanged_keys_.erase(key);
  return key;
}

void VolumeClients::remove_connection(const ClientKey& key, ConnectionEnd end, bool has_transferred_data,
                                      bool was_stale, uint64_t attachment_sequence) {
  ConnectedClient& connected = connected_clients_.at(key);
  // An attachment's connection continues its earlier ones. Other connections of one process may serve other clients.
  if (key.first != 0 && end == ConnectionEnd::kDetached) {
    connected.worst_end = end;
    connected.detached_sequence = std::max(connected.detached_sequence, attachment_sequence);
  }
  // A superseded connection with a waiting request ends after its successor.
  if (has_transferred_data && attachment_sequence >= connected.detached_sequence)
    connected.worst_end = std::min(connected.worst_end, end);
  if (was_stale && connected.stale_connection_count > 0) --connected.stale_connection_count;
  if (--connected.connection_count > 0) return;
  if (Client* client = find_client(key)) {
    client->set_ending(to_ending(connected.worst_end));
    // If the entry stays, it is only for a reconnection of the same process.
    if (connected.worst_end == ConnectionEnd::kDetached && !connected.has_outlived_process)
      client->clear_outlives_process();
  }
  connected_clients_.erase(key);
  erase_clients([](const Client& client) {
    return client.ending() == Client::ENDING_DETACHED && !client.is_stale() && !client.is_write_refused();
  });
}

std::optional<uint64_t> VolumeClients::begin_remote_sync() const {
  const bool is_connected = std::ranges::any_of(state_.clients().entries(), [this](const Client& client) {
    return is_remote_identity(client.identity()) && connected_clients_.contains(get_key(client));
  });
  return is_connected ? std::nullopt : std::optional(remote_connection_total_);
}

void VolumeClients::note_remote_sync(uint64_t token) {
  if (token == remote_connection_total_) state_.mutable_clients()->set_are_remote_writes_synced(true);
}

void VolumeClients::set_write_refused(const ClientKey& key, bool is_refused) {
  Client* client = find_client(key);
  if (client == nullptr || client->is_write_refused() == is_refused) return;
  client->set_is_write_refused(is_refused);
  const auto connected = connected_clients_.find(key);
  if (connected != connected_clients_.end() && has_client_exited(client->identity()))
    connected->second.has_outlived_process = true;
}

std::string VolumeClients::find_rollback_refusal(const CallerKeys& callers, bool forgets_clients) const {
  if (export_count != 0) {
    std::set<std::string> names;
    for (const auto& connection : connections_.list_open_connections()) {
      if (names.size() < kMaximumNamedClientCount) names.insert(connection.client_description);
    }
    return fmt::format("volume={} has connected clients: {} (client_count={}); disconnect them first",
                       state_.volume_name(), fmt::join(names, ", "), export_count);
  }
  for (const Client& client : state_.clients().entries()) {
    if (forgets_clients || client.is_stale() || client.is_write_refused() || is_caller(client, callers) ||
        has_ended(client))
      continue;
    return fmt::format(
        "volume={} has a client ({}) that lost its connection without detaching, and can reconnect with cached "
        "content; stop it and its child processes if they still run, and repeat the command with --forget-clients, or "
        "{}",
        state_.volume_name(), describe_client(client.identity()), describe_client_removal(state_.volume_name()));
  }
  return "";
}

void VolumeClients::set_generation(uint64_t generation) {
  state_.mutable_clients()->set_restore_generation(generation);
  state_.mutable_clients()->set_known_remote_run_id(remote_run_id_);
  erase_elements(*state_.mutable_clients()->mutable_entries(),
                 [](const Client& client) { return client.attachment_id() != 0; });
  for (auto& [key, connected] : connected_clients_) connected.stale_connection_count = connected.connection_count;
}

void VolumeClients::begin_restore_generation(uint64_t generation) {
  set_generation(generation);
  for (Client& client : *state_.mutable_clients()->mutable_entries()) client.set_is_stale(true);
}

void VolumeClients::note_lost_writes(uint64_t generation) {
  set_generation(generation);
  for (Client& client : *state_.mutable_clients()->mutable_entries()) {
    if (client.is_stale()) continue;
    if (!has_client_exited(client.identity())) {
      client.set_is_stale(true);
      client.clear_outlives_process();
    } else if (client.outlives_process() && find_start_ticks(client.identity())) {
      client.set_lost_write_ticks(read_boot_ticks());
    }
  }
}

void VolumeClients::assume_remote_client_if_unrecorded() {
  if (state_.clients().run_id() != 0 || state_.clients().entries_size() > 0) return;
  state_.mutable_clients()->add_entries()->set_identity(kAnyRemoteIdentity);
}

void VolumeClients::forget_stale_callers(const CallerKeys& callers) {
  erase_clients([&](const Client& client) {
    return client.is_stale() && get_worst_end(client) != ConnectionEnd::kLost && is_caller(client, callers);
  });
}

bool VolumeClients::is_stale(const std::string& identity) const {
  return std::ranges::any_of(state_.clients().entries(), [&](const Client& client) {
    return (client.is_stale() && may_continue_client(client, identity)) || may_have_lost_writes_of(client, identity);
  });
}

std::vector<std::string> VolumeClients::list_unconfirmed_clients(bool is_restore_pending, bool serves_tcp) const {
  std::vector<std::string> descriptions;
  for (const Client& client : state_.clients().entries()) {
    if (client.attachment_id() != 0 || (!client.is_stale() && !is_restore_pending)) continue;
    const bool is_assumed = client.identity() == kAnyRemoteIdentity;
    if (is_assumed ? serves_tcp : client.outlives_process() || list_process_keys(client.identity()).empty())
      descriptions.push_back(describe_client(client.identity()));
  }
  return descriptions;
}

bool VolumeClients::needs_confirmation() const {
  return std::ranges::any_of(state_.clients().entries(),
                             [](const Client& client) { return client.is_stale() && client.outlives_process(); });
}

}  // namespace tidemark::splitter
