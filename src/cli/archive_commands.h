// The commands that use an archive directly, without a site.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

void add_archive_commands(CommandList& commands);

}  // namespace tidemark::cli
