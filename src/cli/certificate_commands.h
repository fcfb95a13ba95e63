// The commands that manage a certificate authority. They work on local files and contact no node.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

void add_certificate_commands(CommandList& commands);

}  // namespace tidemark::cli
