// The progress of a long operation, on standard error.
#pragma once

#include "api/admin_client.h"

namespace tidemark::cli {

// Describes the work that a group's status shows. `peak_remaining_bytes` carries the total from call to call.
std::string describe_progress(const Json& status, uint64_t& peak_remaining_bytes);

// Polls the status of `group` until it is cancelled. A terminal gets one line that is updated and then erased; a file
// gets a line every few seconds. A short operation prints nothing.
Task<> show_progress(AdminClient& client, std::string operation, std::string group);

}  // namespace tidemark::cli
