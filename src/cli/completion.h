// Shell completion scripts, derived from the commands' declarations.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

std::string format_bash_completion(const CommandList& commands);
std::string format_zsh_completion(const CommandList& commands);

}  // namespace tidemark::cli
