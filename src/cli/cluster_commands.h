// The `tidemark cluster` commands.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

void add_cluster_commands(CommandList& commands);

}  // namespace tidemark::cli
