// Every command of the program.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

// Appends the commands in the order of --help. `commands` must not move afterwards.
void add_all_commands(CommandList& commands);

}  // namespace tidemark::cli
