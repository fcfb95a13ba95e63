// The `--check` option of the daemons: examines the files that a valid configuration names, and changes none of them.
#pragma once

#include "cli/command.h"
#include "config/node_config.h"
#include "io/execution/system_runtime.h"

namespace tidemark::cli {

// Fails if peers would refuse the runtime's certificate: it is expired, not valid yet, revoked or of another authority.
Status verify_own_certificate(SystemRuntime& runtime, const TlsFiles& files);

// What the daemon cannot work with is an error. What it tolerates, such as a missing volume, is a warning.
Result<Output> check_splitter_configuration(SystemRuntime& runtime, const SplitterConfig& config);
Result<Output> check_appliance_configuration(SystemRuntime& runtime, const ApplianceConfig& config);

}  // namespace tidemark::cli
