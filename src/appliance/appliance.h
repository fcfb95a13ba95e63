// One appliance: the roles of its site, without the admin HTTP server and the NBD server.
#pragma once

#include <memory>

#include "control/appliance_context.h"
#include "control/appliance_event_recorder.h"
#include "nbd/block_device.h"

namespace tidemark {

class CoordinatorService;
class RecoveryService;
class RpcServer;
class SourceService;

// Destruction stops it at once, like a crash; what it has acknowledged is durable.
class Appliance {
 public:
  // `runtime` and `store` must outlive the appliance. It starts without waiting for etcd.
  static Result<std::unique_ptr<Appliance>> start(Runtime& runtime, ApplianceConfig config, ControlStore& store);
  ~Appliance();

  ApplianceContext& get_context() { return context_; }
  // Returns nullptr at the source site. Devices must be destroyed before the appliance.
  ExportCatalog* get_export_catalog();

 private:
  Appliance(Runtime& runtime, ApplianceConfig config, ControlStore& store);

  ApplianceContext context_;
  ApplianceEventRecorder event_recorder_{context_};
  std::unique_ptr<SourceService> source_;
  std::unique_ptr<RecoveryService> recovery_;
  std::unique_ptr<CoordinatorService> coordinator_;
  std::unique_ptr<RpcServer> server_;
};

}  // namespace tidemark
