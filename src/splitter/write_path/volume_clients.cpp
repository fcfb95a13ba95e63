#include "splitter/write_path/volume_clients.h"

#include "base/log.h"
#include "base/object_bytes.h"
#include "nbd/client_identity.h"
#include "nbd/export_request.h"
#include "protocol/repeated_field.h"

namespace tidemark::splitter {
namespace {

using Client = pb::VolumeState::Client;

// The state file's slots have a fixed size, so further clients share entries.
constexpr int kMaximumClientCount = 8;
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
  if (is_other_disk_) merge_clients(backup);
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

bool VolumeClients::has_remote_entry() const {
  return std::ranges::any_of(state_.clients().entries(), is_remote_identity, &Client::identity);
}

void VolumeClients::resume(StartConditions conditions) {
  const bool is_other_disk = std::exchange(is_other_disk_, false);
  const bool has_remote_client = std::ranges::any_of(state_.clients().entries(), [](const Client& client) {
    return !client.is_stale() && is_remote_identity(client.identity());
  });
  const bool has_lost_remote_write =
      conditions.may_have_lost_writes && has_remote_client && !state_.clients().are_remote_writes_synced();
  if (conditions.was_stopped_cleanly && has_remote_client) state_.mutable_clients()->set_are_remote_writes_synced(true);
  if (!is_other_disk && !has_lost_remote_write) return;
  spdlog::warn("clients_invalidated volume={} cause={}", state_.volume_name(),
               is_other_disk ? "replaced_disk" : "power_loss");
  begin_restore_generation(conditions.random_id);
}

void VolumeClients::merge_clients(const pb::VolumeState::Clients& clients) {
  state_.mutable_clients()->set_restore_generation(clients.restore_generation());
  state_.mutable_clients()->set_run_id(clients.run_id());
  auto& entries = *state_.mutable_clients()->mutable_entries();
  erase_clients([](const Client& client) { return has_client_exited(client.identity()); });
  for (Client client : clients.entries()) {
    if (find_client(get_key(client)) == nullptr && entries.size() >= kMaximumClientCount) {
      client.set_identity(kUnknownClientIdentity);
      client.clear_attachment_id();
    }
    Client* entry = find_client(get_key(client));
    if (entry == nullptr) entry = entries.Add();
    client.set_is_stale(client.is_stale() || entry->is_stale());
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

VolumeClients::ClientKey VolumeClients::add_connection(std::string identity, Attachment attachment) {
  state_.mutable_clients()->set_run_id(run_id_);
  state_.mutable_clients()->set_previous_run_id(backup_run_id_);
  state_.mutable_clients()->set_known_remote_run_id(remote_run_id_);
  // An attachment that presents the generation needs no record to be refused after a restore.
  const uint64_t attachment_id = attachment.has_generation ? attachment.id : 0;
  erase_clients([&](const Client& client) {
    // 0.4.0 recorded an attachment as its process.
    const bool is_replaced = attachment_id != 0 && client.ending() == Client::ENDING_UNKNOWN &&
                             client.identity() == identity && !is_remote_identity(identity);
    return attachment.forgets_clients || is_replaced || has_client_exited(client.identity());
  });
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
    state_.mutable_clients()->clear_are_remote_writes_synced();
  }
  const bool is_stale_connection = !attachment.has_generation && is_stale(identity);
  auto& clients = *state_.mutable_clients()->mutable_entries();
  ClientKey key{attachment_id, attachment_id == 0 ? identity : ""};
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
  if (Client* client = find_client(key)) client->set_ending(to_ending(connected.worst_end));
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
  if (Client* client = find_client(key)) client->set_is_write_refused(is_refused);
}

std::string VolumeClients::find_rollback_refusal(const CallerKeys& callers) const {
  if (export_count != 0) {
    return fmt::format("volume={} has connected clients (client_count={}); disconnect them first", state_.volume_name(),
                       export_count);
  }
  for (const Client& client : state_.clients().entries()) {
    if (client.is_stale() || client.is_write_refused() || is_caller(client, callers) ||
        has_client_exited(client.identity()))
      continue;
    return fmt::format(
        "volume={} has a client ({}) that lost its connection without detaching, and can reconnect with cached "
        "content; {}stop its use of the volume and {}",
        state_.volume_name(), describe_client(client.identity()),
        list_process_keys(client.identity()).empty() ? "" : "end that process, or ",
        describe_client_removal(state_.volume_name()));
  }
  return "";
}

void VolumeClients::begin_restore_generation(uint64_t generation) {
  state_.mutable_clients()->set_restore_generation(generation);
  state_.mutable_clients()->set_known_remote_run_id(remote_run_id_);
  auto& clients = *state_.mutable_clients()->mutable_entries();
  erase_elements(clients, [](const Client& client) { return client.attachment_id() != 0; });
  for (Client& client : clients) client.set_is_stale(true);
  for (auto& [key, connected] : connected_clients_) connected.stale_connection_count = connected.connection_count;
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
    return client.is_stale() && may_be_same_client(client.identity(), identity) &&
           !has_client_exited(client.identity());
  });
}

}  // namespace tidemark::splitter
