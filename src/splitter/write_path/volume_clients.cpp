#include "splitter/write_path/volume_clients.h"

#include "nbd/client_identity.h"
#include "protocol/repeated_field.h"

namespace tidemark::splitter {
namespace {

using Client = pb::VolumeState::Client;

// The state file's slots have a fixed size, so further clients share one identity.
constexpr int kMaximumClientCount = 8;
constexpr const char* kOverflowIdentity = "unidentified";

bool is_caller(const Client& client, const VolumeClients::CallerKeys& callers) {
  return std::ranges::any_of(callers, [&](const std::string& key) { return has_process_key(client.identity(), key); });
}

}  // namespace

const Client* VolumeClients::find_client(const std::string& identity) const {
  const auto client = std::ranges::find(state_.clients().entries(), identity, &Client::identity);
  return client == state_.clients().entries().end() ? nullptr : &*client;
}

std::string VolumeClients::add_connection(std::string identity) {
  auto& clients = *state_.mutable_clients()->mutable_entries();
  erase_elements(clients, [](const Client& client) { return has_client_exited(client.identity()); });
  const bool may_be_unidentified = clients.size() >= kMaximumClientCount || is_stale(kOverflowIdentity);
  if (find_client(identity) == nullptr && may_be_unidentified) identity = kOverflowIdentity;
  const bool is_recorded = find_client(identity) != nullptr;
  if (!is_recorded) clients.Add()->set_identity(identity);
  ConnectedClient& connected = connected_clients_[identity];
  if (connected.connection_count++ == 0) connected.is_interrupted = is_recorded && !is_process_identity(identity);
  return identity;
}

void VolumeClients::remove_connection(const std::string& identity, ConnectionSummary summary) {
  ConnectedClient& connected = connected_clients_.at(identity);
  connected.is_interrupted |= !summary.is_ended_by_client && !is_process_identity(identity);
  const bool has_left = !connected.is_interrupted;
  if (--connected.connection_count == 0) connected_clients_.erase(identity);
  if (!summary.is_ended_by_client) return;
  erase_elements(*state_.mutable_clients()->mutable_entries(), [&](const Client& client) {
    if (connected_clients_.contains(client.identity())) return false;
    if (summary.has_only_flushed && !is_process_identity(client.identity()))
      return !client.is_stale() || summary.has_generation;
    return client.identity() == identity && has_left && !client.is_stale() && !client.is_write_refused();
  });
}

void VolumeClients::set_write_refused(const std::string& identity, bool is_refused) {
  for (Client& client : *state_.mutable_clients()->mutable_entries()) {
    if (client.identity() == identity) client.set_is_write_refused(is_refused);
  }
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
        "content; detach it, and then {}",
        state_.volume_name(), describe_client(client.identity()),
        is_process_identity(client.identity()) ? "end that process if this refusal remains"
                                               : "confirm that with `nbdsh -u URI -c 'h.flush()'`");
  }
  return "";
}

void VolumeClients::begin_restore_generation(uint64_t generation) {
  state_.mutable_clients()->set_restore_generation(generation);
  for (Client& client : *state_.mutable_clients()->mutable_entries()) client.set_is_stale(true);
}

void VolumeClients::forget_stale_callers(const CallerKeys& callers) {
  erase_elements(*state_.mutable_clients()->mutable_entries(),
                 [&](const Client& client) { return client.is_stale() && is_caller(client, callers); });
}

bool VolumeClients::is_stale(const std::string& identity) const {
  const Client* client = find_client(identity);
  return client != nullptr && client->is_stale();
}

}  // namespace tidemark::splitter
