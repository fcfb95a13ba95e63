// `group check`: the groups' health, in the form of a monitoring plugin.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

// `result` is that of group.status or group.list. The exit status is 0 (OK), 1 (warning), 2 (critical) or 3 (unknown).
Output evaluate_health(const Result<Json>& result);

Command create_check_command();

}  // namespace tidemark::cli
