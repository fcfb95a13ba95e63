#include "recovery/exports/unversioned_clients.h"

#include "nbd/export_request.h"
#include "recovery/copy.pb.h"

namespace tidemark {
namespace {

const std::string kUnversionedClientsPrefix = "unversioned_clients/";  // + export name: pb::UnversionedClients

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

Task<Status> update_clients(ControlMirror& mirror, std::string export_name,
                            std::function<Status(pb::UnversionedClients&)> update) {
  while (true) {
    const auto stored = mirror.get_value<pb::UnversionedClients>(kUnversionedClientsPrefix + export_name);
    pb::UnversionedClients clients = *stored;
    CO_RETURN_IF_ERROR(update(clients));
    Transaction transaction{{stored.get_condition()},
                            {has_client(clients) ? make_put(stored.key, clients) : make_delete(stored.key)}};
    const Status status = co_await mirror.commit(std::move(transaction));
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
  }
}

}  // namespace

Task<Status> UnversionedClients::add_connection(Connection connection, bool forgets_lost_clients) {
  return update_clients(mirror_, connection.export_name, [=](pb::UnversionedClients& clients) -> Status {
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
  while (!co_await update_clients(mirror_, connection.export_name, update))
    co_await sleep_for(runtime_, kUnversionedClientsPollInterval);
  co_return Status();
}

}  // namespace tidemark
