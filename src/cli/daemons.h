// Assembles the splitter and the appliance with their servers and signal handling, on a real runtime.
#pragma once

#include <memory>
#include <string>

#include "config/node_config.h"
#include "io/execution/system_runtime.h"

namespace tidemark::cli {

// Refuses a certificate with another role, name or direction. Peers would refuse it with a less helpful message.
Result<std::unique_ptr<SystemRuntime>> create_daemon_runtime(const TlsFiles& tls, Role role, const std::string& name,
                                                             Direction direction);

// These return after a termination signal and a clean stop. On SIGHUP the splitter reads `config_path` again.
Task<Status> serve_splitter(SystemRuntime& runtime, SplitterConfig config, std::string config_path);
Task<Status> serve_appliance(SystemRuntime& runtime, ApplianceConfig config);

}  // namespace tidemark::cli
