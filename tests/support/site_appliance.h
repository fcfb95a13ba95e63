// The only appliance of a site, with that site's etcd. Its name is also its address.
#pragma once

#include <gtest/gtest.h>

#include "control/appliance_context.h"
#include "rpc/server.h"
#include "support/simulated_etcd.h"

namespace tidemark {

struct SiteAppliance {
  SiteAppliance(SimulatedWorld& world, Site site, const std::string& name, const std::string& remote_name)
      : etcd(world, std::string(get_site_name(site))),
        runtime(world, disk, {.name = name, .site = std::string(get_site_name(site))}),
        store(etcd.create_client(runtime)),
        context(runtime,
                {.name = name, .site = site, .address = name, .wan_address = name, .remote_appliances = {remote_name}},
                *store) {
    EXPECT_TRUE(server.listen(name));
  }
  ~SiteAppliance() { context.dispatcher.cancel_handlers(); }

  SimulatedEtcd etcd;
  MemoryFileSystem disk;
  SimulatedRuntime runtime;
  std::unique_ptr<ControlStore> store;
  ApplianceContext context;
  RpcServer server{runtime, context.dispatcher};
};

}  // namespace tidemark
