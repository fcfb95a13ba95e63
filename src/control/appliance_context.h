// The services that every role of an appliance shares.
#pragma once

#include "config/node_config.h"
#include "control/admin_service.h"
#include "control/control_mirror.h"
#include "control/etcd_heartbeat.h"
#include "control/event_log.h"
#include "control/keys.h"
#include "control/membership.h"
#include "control/router.h"
#include "rpc/client.h"

namespace tidemark {

// Outlives the roles. Their RPC and admin handlers are cancelled before the roles are destroyed.
struct ApplianceContext {
  ApplianceContext(Runtime& runtime, ApplianceConfig settings, ControlStore& store)
      : runtime(runtime), config(std::move(settings)), mirror(runtime, store) {}

  Runtime& runtime;
  const ApplianceConfig config;
  ControlMirror mirror;
  EtcdHeartbeat heartbeat{runtime, mirror};
  RpcDispatcher dispatcher;
  RpcClientPool clients{runtime, dispatcher};
  Membership membership{runtime, config, mirror, dispatcher, clients};
  Router router{runtime, config, mirror, membership, dispatcher, clients};
  EventLog events{runtime, config, mirror};
  AdminService admin{runtime, config, mirror, router, events, dispatcher};
};

}  // namespace tidemark
