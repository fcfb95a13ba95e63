// One appliance: the roles of its site, without the admin HTTP server and the NBD server.
#pragma once

#include <memory>

#include "archive/archive_pool.h"
#include "control/appliance_context.h"
#include "control/monitoring/appliance_event_recorder.h"
#include "control/store/compressing_store.h"
#include "control/store/direction_store.h"
#include "control/upgrade/versioned_store.h"
#include "nbd/block_device.h"

namespace tidemark {

class CoordinatorService;
class RecoveryService;
class RpcServer;
class SourceService;

// Destruction stops it at once, like a crash; what it has acknowledged is durable.
class Appliance {
 public:
  // `runtime` and `store` must outlive the appliance. It starts without waiting for etcd. A recovery
  // appliance needs `open_object_store`. Both directions of a location can share `store`.
  static Result<std::unique_ptr<Appliance>> start(Runtime& runtime, ApplianceConfig config, ControlStore& store,
                                                  archive::StoreFactory open_object_store = {});
  ~Appliance();

  ApplianceContext& get_context() { return context_; }
  // Returns nullptr at the source site. Devices must be destroyed before the appliance.
  ExportCatalog* get_export_catalog();
  // Returns only an error, with which the process must exit.
  Task<Status> wait_for_fatal_error() {
    return wait_for_first(context_.membership.wait_for_displacement(), versioned_store_.wait_for_refusal());
  }

 private:
  Appliance(Runtime& runtime, ApplianceConfig config, ControlStore& store, archive::StoreFactory open_object_store,
            uint16_t loaded_version);

  DirectionStore direction_store_;
  VersionedStore versioned_store_;
  CompressingStore store_{versioned_store_};
  ApplianceContext context_;
  ApplianceEventRecorder event_recorder_{context_};
  std::unique_ptr<SourceService> source_;
  std::unique_ptr<RecoveryService> recovery_;
  std::unique_ptr<CoordinatorService> coordinator_;
  std::unique_ptr<RpcServer> server_;
  TaskScope tasks_;
};

}  // namespace tidemark
