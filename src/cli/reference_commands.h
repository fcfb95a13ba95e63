// The commands that describe the program: shell completion, manual pages and the OpenAPI document.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

// The added commands read `commands` when they run, so it must not move.
void add_reference_commands(CommandList& commands);

}  // namespace tidemark::cli
