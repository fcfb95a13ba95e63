// Keeps a client that gives no restore generation from writing its cache to a later generation of a failed-over export.
//
// etcd lists each export name's connections of such clients, until they detach or the operator confirms their
// stop. While the list belongs to an earlier generation, also of a deleted group, the name is read-only without a
// generation. Each appliance also stores the lists, from which `site recover` restores them.
#pragma once

#include <string>

#include "base/task_scope.h"
#include "control/store/control_mirror.h"
#include "control/unversioned_clients.pb.h"
#include "recovery/catalog/catalog_store.h"

namespace tidemark {

// Returns a record with the clients of both. If they differ in their generation, it belongs to no generation.
pb::UnversionedClients merge_clients(pb::UnversionedClients clients, const pb::UnversionedClients& other);

// Runtime thread only.
class UnversionedClients {
 public:
  struct Connection {
    std::string export_name;
    uint64_t restore_generation = 0;
    uint64_t id = 0;
    uint64_t group_id = 0;
  };

  UnversionedClients(Runtime& runtime, ControlMirror& mirror, const CatalogStore& catalogs)
      : runtime_(runtime), mirror_(mirror), catalogs_(catalogs) {}

  // kPermissionDenied if the client may be stale. After another error, the connection may be listed all the same.
  Task<Status> add_connection(Connection connection, bool forgets_lost_clients);
  // It waits only briefly for etcd, and continues in the background.
  Task<> remove_connection(Connection connection);
  // For a client that may reconnect with its cache.
  void record_lost_connection(Connection connection);

 private:
  enum class Change : uint8_t { kRemove, kMarkLost };

  Task<Status> update_clients(Connection connection, std::function<Status(pb::UnversionedClients&)> update);
  // Repeats the change until it is committed.
  Task<Status> change_connection(Connection connection, Change change);
  Task<> store_lost_connection(Connection connection);

  Runtime& runtime_;
  ControlMirror& mirror_;
  const CatalogStore& catalogs_;
  TaskScope tasks_;
};

}  // namespace tidemark
