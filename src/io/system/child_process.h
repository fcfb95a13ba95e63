// Runs other programs, which are found through PATH.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark {

struct SpawnOptions {
  int output_descriptor = -1;  // Becomes the standard output and error.
  // A detached child has its own session, reads /dev/null and inherits no other descriptor.
  bool is_detached = false;
  std::optional<std::vector<std::string>> environment;  // "NAME=VALUE" entries. The default is this process's.
  int input_descriptor = -1;  // If valid, it becomes the standard input, also of a detached child.
};

// Returns the child's pid. It inherits no signal mask or disposition.
Result<int> spawn_process(std::vector<std::string> command, SpawnOptions options);

// Replaces this process with `command`. Returns only on failure.
Error execute_command(std::vector<std::string> command);

}  // namespace tidemark
