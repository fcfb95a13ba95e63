// The Network of a real process: TCP with mutual TLS 1.3.
#pragma once

#include <memory>

#include "io/execution/system_runtime.h"

namespace tidemark {

// A server must have the appliance role. Connecting takes three round trips.
std::unique_ptr<Network> create_system_network(SystemRuntime& runtime);

}  // namespace tidemark
