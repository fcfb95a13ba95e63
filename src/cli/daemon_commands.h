// The commands that run the two daemons in the foreground.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

void add_daemon_commands(CommandList& commands);

}  // namespace tidemark::cli
