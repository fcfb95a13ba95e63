// Parses a command line, runs its command, and prints the result.
#pragma once

#include <iosfwd>
#include <string>
#include <vector>

#include "cli/command.h"

namespace tidemark::cli {

// `words` excludes the program's name. Options may come before, between and after the other words. Returns the exit
// status.
int run_command_line(const CommandList& commands, std::vector<std::string> words, std::ostream& output_stream,
                     std::ostream& error_stream);

}  // namespace tidemark::cli
