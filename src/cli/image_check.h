// Runs an operator's check command on a test image.
#pragma once

#include <string>
#include <vector>

#include "control/admin/admin_request.h"
#include "io/execution/system_runtime.h"

namespace tidemark::cli {

// `image` is the result of image.open. The command gets it in its environment, and "{VOLUME}" in its words is replaced
// by that volume's NBD URI. Its standard output goes to standard error.
//
// Returns true for exit status 0 and false for 1 to 125. Anything else is an error, as is a termination signal to this
// process, which is passed on to the command. Requires SystemRuntime::handle_signals.
Task<Result<bool>> run_image_check(SystemRuntime& runtime, std::vector<std::string> command, Json image);

}  // namespace tidemark::cli
