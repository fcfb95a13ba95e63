// Runs a task between the commands that freeze and thaw an application.
#pragma once

#include "cli/shell_hook.h"

namespace tidemark::cli {

struct FreezeHooks {
  std::string pre_command;
  std::string post_command;
  Variables variables;
  Duration timeout{};  // Of each command.
};

struct FreezeOutcome {
  Status task_status;  // The error of the pre command, if the task has not run.
  Status post_status;
  Duration task_duration{};
};

// Once the pre command has started, the post command runs exactly once: also after a failure, a timeout or a signal,
// and even if this process is killed. Nothing is written to any file in between. Requires handle_signals_during_hooks.
Task<FreezeOutcome> run_while_frozen(SystemRuntime& runtime, FreezeHooks hooks, Task<Status> task);

}  // namespace tidemark::cli
