// Runs an operator's shell command, for a plan or a bookmark.
#pragma once

#include "cli/hook_environment.h"
#include "io/execution/system_runtime.h"
#include "io/files/file_descriptor.h"

namespace tidemark::cli {

enum class HookOutputStorage : uint8_t {
  kTemporaryFile,  // For a command that may leave a server running, which keeps writing.
  kMemory,         // For one that must not block on a frozen file system.
};

// A shell in its own session.
class ShellHook {
 public:
  explicit ShellHook(HookOutputStorage storage) : storage_(storage) {}
  ShellHook(const ShellHook&) = delete;
  ShellHook& operator=(const ShellHook&) = delete;
  ~ShellHook() { kill_processes(); }

  // Runs `sh -c` with `arguments`. Without `input_descriptor`, it reads /dev/null.
  Status start_shell(std::vector<std::string> arguments, Variables variables, int input_descriptor = -1);
  // Likewise, with a pipe as its input. Returns the pipe's write end.
  Result<FileDescriptor> start_shell_with_pipe(std::vector<std::string> arguments, Variables variables);
  // Fails unless the shell exits with 0. After kTimeout, it is still running.
  Task<Status> wait_for_exit(Runtime& runtime, Duration timeout);
  // Kills the process group, unless the shell has exited.
  void kill_processes();
  // Lets the shell outlive this object. Returns get_pid().
  int release_process() { return std::exchange(pid_, 0); }

  // Returns 0 unless the shell is running.
  int get_pid() const { return pid_; }
  // Returns the end of what it has printed.
  std::string read_output() const;

 private:
  HookOutputStorage storage_;
  int pid_ = 0;
  FileDescriptor output_;
};

// Fails unless `command` exits with 0. A timeout, a cancellation or the end of this process kills its process group. In
// every case, `output` receives the end of what it has printed.
Task<Status> run_shell_hook(Runtime& runtime, std::string command, Variables variables, Duration timeout,
                            std::string& output);

// From this call on, the process survives the loss of its terminal or pipe, and the first SIGTERM or SIGINT.
void handle_signals_during_hooks(SystemRuntime& runtime);

// Requires handle_signals_during_hooks.
template <typename ResultType>
Task<ResultType> fail_on_termination_signal(SystemRuntime& runtime, std::string suffix = "") {
  co_await runtime.wait_for_termination_signal();
  co_return make_error(ErrorCode::kFailedPrecondition, "interrupted by a signal{}", suffix);
}

}  // namespace tidemark::cli
