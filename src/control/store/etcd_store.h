// A ControlStore in etcd 3.4, through its JSON gateway.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/store/control_store.h"
#include "io/execution/system_runtime.h"

namespace tidemark {

// `endpoints` is a non-empty list of "https://HOST:PORT" or "HOST:PORT"; each member's certificate must name its HOST.
// If one of them is an address that a member advertises, the store also uses the members that join later.
// Connections open on demand. Keys are stored below "/tidemark/".
std::unique_ptr<ControlStore> create_etcd_store(SystemRuntime& runtime, const std::vector<std::string>& endpoints);

}  // namespace tidemark
