#include "recovery/exports/unversioned_clients.h"

#include "nbd/export_request.h"

namespace tidemark {
namespace {

constexpr Duration kRemovalTimeout = 1s;
constexpr Duration kUnversionedClientsPollInterval = 100ms;

bool has_client(const pb::UnversionedClients& clients) {
  return !clients.connections().empty() || clients.has_lost_remote_client();
}

void forget_lost_clients(pb::UnversionedClients& clients) {
  clients.clear_has_lost_remote_client();
  auto& connections = *clients.mutable_connections();
  for (auto entry = connections.begin(); entry != connections.end();)
    entry = entry->second ? connections.erase(entry) : std::next(entry);
}

}  // namespace

pb::UnversionedClients merge_clients(pb::UnversionedClients clients, const pb::UnversionedClients& other) {
  if (has_client(other) && other.restore_generation() != clients.restore_generation())
    clients.clear_restore_generation();
  clients.mutable_connections()->insert(other.connections().begin(), other.connections().end());
  if (other.has_lost_remote_client()) clients.set_has_lost_remote_client(true);
  return clients;
}

Task<Status> UnversionedClients::update_clients(Connection connection,
                                                std::function<Status(pb::UnversionedClients&)> update) {
  while (true) {
    if (catalogs_.is_group_lost(connection.group_id))
      co_return make_error(ErrorCode::kUnavailable, "etcd lacks the clients of export={}", connection.export_name);
    const auto stored = mirror_.get_value<pb::UnversionedClients>(kUnversionedClientsPrefix + connection.export_name);
    pb::UnversionedClients clients = *stored;
    CO_RETURN_IF_ERROR(update(clients));
    Transaction transaction{{stored.get_condition()},
                            {has_client(clients) ? make_put(stored.key, clients) : make_delete(stored.key)}};
    const Status status = co_await mirror_.commit(std::move(transaction));
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
  }
}

Task<Status> UnversionedClients::add_connection(Connection connection, bool forgets_lost_clients) {
  return update_clients(connection, [=](pb::UnversionedClients& clients) -> Status {
    const bool is_current = clients.restore_generation() == connection.restore_generation;
    if (!is_current && has_client(clients) && !forgets_lost_clients) {
      return make_error(ErrorCode::kPermissionDenied,
                        "export={0} is read-only without a generation, because a client of its earlier content has not "
                        "detached; to write, discard the cache and connect to export={0}@generation={1}, or stop every "
                        "such client and {2}",
                        connection.export_name, connection.restore_generation,
                        describe_client_removal(connection.export_name));
    }
    if (!is_current) clients.Clear();
    if (forgets_lost_clients) forget_lost_clients(clients);
    clients.set_restore_generation(connection.restore_generation);
    (*clients.mutable_connections())[connection.id] = false;
    return {};
  });
}

Task<> UnversionedClients::remove_connection(Connection connection) {
  std::ignore = co_await run_with_timeout(
      runtime_, kRemovalTimeout, run_in_scope(tasks_, change_connection(std::move(connection), Change::kRemove)));
}

void UnversionedClients::record_lost_connection(Connection connection) {
  tasks_.spawn(store_lost_connection(std::move(connection)));
}

Task<> UnversionedClients::store_lost_connection(Connection connection) {
  std::ignore = co_await change_connection(std::move(connection), Change::kMarkLost);
}

Task<Status> UnversionedClients::change_connection(Connection connection, Change change) {
  const auto update = [id = connection.id, change](pb::UnversionedClients& clients) -> Status {
    if (clients.mutable_connections()->erase(id) == 0) return {};
    if (change == Change::kMarkLost) clients.set_has_lost_remote_client(true);
    return {};
  };
  while (!co_await update_clients(connection, update)) co_await sleep_for(runtime_, kUnversionedClientsPollInterval);
  co_return Status();
}

}  // namespace tidemark
