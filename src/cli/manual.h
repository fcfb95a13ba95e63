// Manual pages, derived from the commands' declarations.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

// Returns the roff text of each page by its name, such as "tidemark-group-status".
std::map<std::string, std::string> format_manual_pages(const CommandList& commands);

}  // namespace tidemark::cli
