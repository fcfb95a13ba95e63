// `bisect`: a binary search for the write at which an operator's check starts to fail.
#pragma once

#include "cli/command.h"

namespace tidemark::cli {

Command create_bisect_command();

}  // namespace tidemark::cli
