// `upgrade status` and `upgrade finalize`.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

void add_upgrade_commands(CommandList& commands);

}  // namespace tidemark::cli
