// Keeps an appliance out of the other site's etcd.
#pragma once

#include "config/node_config.h"
#include "control/store/control_store.h"

namespace tidemark {

// Fails if `snapshot`, the whole content of a store, shows that it belongs to the other site than `config.site`.
Status check_store_site(const ApplianceConfig& config, const StoreSnapshot& snapshot);

}  // namespace tidemark
