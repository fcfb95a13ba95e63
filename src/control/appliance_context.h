// The services that every role of an appliance shares.
#pragma once

#include "config/node_config.h"
#include "control/admin/admin_service.h"
#include "control/monitoring/event_log.h"
#include "control/peers/membership.h"
#include "control/peers/router.h"
#include "control/store/control_mirror.h"
#include "control/store/etcd_heartbeat.h"
#include "control/store/keys.h"
#include "rpc/failover_caller.h"

namespace tidemark {

namespace archive {
class ArchivePool;
}

// Outlives the roles. Their RPC and admin handlers are cancelled before the roles are destroyed.
struct ApplianceContext {
  ApplianceContext(Runtime& runtime, ApplianceConfig settings, ControlStore& store)
      : runtime(runtime), config(std::move(settings)), mirror(runtime, store) {}

  Runtime& runtime;
  const ApplianceConfig config;
  std::shared_ptr<archive::ArchivePool> archives;  // Only at the recovery site.
  ControlMirror mirror;
  EtcdHeartbeat heartbeat{runtime, mirror};
  RpcDispatcher dispatcher{config.direction};
  RpcClientPool clients{runtime, dispatcher};
  FailoverCaller paired{clients, config.paired_appliances, ChannelClass::kControl};
  Membership membership{runtime, config, mirror, dispatcher, clients};
  Router router{runtime, config, mirror, membership, dispatcher, clients};
  EventLog events{runtime, config, mirror};
  AdminService admin{runtime, config, mirror, router, events, dispatcher};
};

}  // namespace tidemark
