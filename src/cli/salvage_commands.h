// The `salvage` commands.
#pragma once

#include "cli/operation_command.h"

namespace tidemark::cli {

std::vector<OperationCommand> list_salvage_definitions();

}  // namespace tidemark::cli
