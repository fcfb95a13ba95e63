// Resolves the arguments of `attach` to exports.
#pragma once

#include "attach/device_spec.h"
#include "cli/command.h"

namespace tidemark::cli {

// Returns at least one device, and no name twice. This thread must have no SystemRuntime.
Result<std::vector<attach::DeviceSpec>> select_devices(const Arguments& arguments);

}  // namespace tidemark::cli
