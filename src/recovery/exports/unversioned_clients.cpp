#include "recovery/exports/unversioned_clients.h"

#include "nbd/export_request.h"
#include "recovery/copy.pb.h"

namespace tidemark {
namespace {

const std::string kUnversionedClientsPrefix = "unversioned_clients/";  // + export name: pb::UnversionedClients

Task<Status> update_clients(ControlMirror& mirror, std::string export_name,
                            std::function<Status(pb::UnversionedClients&)> update) {
  while (true) {
    const auto stored = mirror.get_value<pb::UnversionedClients>(kUnversionedClientsPrefix + export_name);
    pb::UnversionedClients clients = *stored;
    CO_RETURN_IF_ERROR(update(clients));
    Transaction transaction{
        {stored.get_condition()},
        {clients.connection_count() == 0 ? make_delete(stored.key) : make_put(stored.key, clients)}};
    const Status status = co_await mirror.commit(std::move(transaction));
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
  }
}

}  // namespace

Task<Status> add_unversioned_client(ControlMirror& mirror, std::string export_name, uint64_t restore_generation,
                                    bool forgets_earlier_clients) {
  return update_clients(mirror, export_name, [=](pb::UnversionedClients& clients) -> Status {
    const bool is_current = clients.restore_generation() == restore_generation;
    if (!is_current && clients.connection_count() > 0 && !forgets_earlier_clients) {
      return make_error(ErrorCode::kPermissionDenied,
                        "export={0} is read-only without a generation, because a client of its earlier content has not "
                        "detached; to write, discard the cache and connect to export={0}@generation={1}, or stop every "
                        "such client and {2}",
                        export_name, restore_generation, describe_client_removal(export_name));
    }
    clients.set_connection_count(is_current ? clients.connection_count() + 1 : 1);
    clients.set_restore_generation(restore_generation);
    return {};
  });
}

Task<Status> remove_unversioned_client(ControlMirror& mirror, std::string export_name, uint64_t restore_generation) {
  return update_clients(mirror, std::move(export_name), [=](pb::UnversionedClients& clients) -> Status {
    if (clients.restore_generation() == restore_generation && clients.connection_count() > 0)
      clients.set_connection_count(clients.connection_count() - 1);
    return {};
  });
}

}  // namespace tidemark
