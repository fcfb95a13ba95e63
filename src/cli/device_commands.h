// The commands that attach volumes as block devices, and their supervisor.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

void add_device_commands(CommandList& commands);

}  // namespace tidemark::cli
