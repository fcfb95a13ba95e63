// `deployment generate`.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

void add_deployment_commands(CommandList& commands);

}  // namespace tidemark::cli
