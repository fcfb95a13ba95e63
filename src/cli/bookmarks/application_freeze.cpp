#include "cli/bookmarks/application_freeze.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <iostream>

#include "base/scope_exit.h"

namespace tidemark::cli {
namespace {

// Runs the post command, "$1", once its input ends, which the kernel also causes if this process dies. The input has
// the pre command's process group, and a second line once that command has ended. Without that line, the script kills
// the group and waits until only zombies are left, so that no freeze follows the thaw. That has no timeout: a killed
// fsfreeze still completes once its disk answers.
constexpr const char* kThawScript = R"sh(
trap '' HUP INT TERM
if read -r group; then
  if read -r line; then
    read -r line
  else
    delay=0.01
    while kill -KILL "-$group" 2>/dev/null && grep -qsE "[)] [^Z] [0-9]+ $group " /proc/[0-9]*/stat; do
      sleep "$delay"
      delay=0.2
    done
  fi
fi
trap - HUP INT TERM
exec /bin/sh -c "$1" </dev/null
)sh";

// How long this process waits for that, in addition to the timeout of a command.
constexpr Duration kPreCommandKillTimeout = 10s;

Status write_thaw_input(const FileDescriptor& descriptor, const std::string& line) {
  if (write(descriptor.get(), line.data(), line.size()) == std::ssize(line)) return {};
  return make_error(ErrorCode::kIoError, "the shell that waits to run --post has ended: {}", std::strerror(errno));
}

Task<Status> run_pre_command(Runtime& runtime, const FreezeHooks& hooks, ShellHook& shell,
                             const FileDescriptor& thaw_input) {
  CO_RETURN_IF_ERROR(shell.start_shell({hooks.pre_command}, hooks.variables));
  CO_RETURN_IF_ERROR(write_thaw_input(thaw_input, fmt::format("{}\n", shell.get_pid())));
  const Status status = co_await shell.wait_for_exit(runtime, hooks.timeout);
  if (shell.get_pid() == 0) CO_RETURN_IF_ERROR(write_thaw_input(thaw_input, "\n"));
  if (!status) co_return make_error(status.error().code, "--pre failed: {}", status.error().message);
  co_return status;
}

// `pre_group` is the process group of a pre command that has not ended by itself, or 0.
Task<Status> wait_for_post_command(Runtime& runtime, ShellHook& shell, int pre_group, Duration timeout) {
  if (pre_group != 0) {
    const Status status = co_await shell.wait_for_exit(runtime, timeout + kPreCommandKillTimeout);
    if (!has_error_code(status, ErrorCode::kTimeout)) co_return status;
    std::ignore = waitpid(pre_group, nullptr, WNOHANG);
    if (kill(-pre_group, 0) == 0) {
      shell.release_process();
      co_return make_error(ErrorCode::kTimeout,
                           "it has not started, because process_group={} of --pre is blocked in the kernel; it runs in "
                           "the background once that has ended",
                           pre_group);
    }
  }
  co_return co_await shell.wait_for_exit(runtime, timeout);
}

}  // namespace

Task<FreezeOutcome> run_while_frozen(SystemRuntime& runtime, FreezeHooks hooks, Task<Status> task) {
  // Ctrl-Z would suspend this process with the application frozen.
  const auto stop_handler = std::signal(SIGTSTP, SIG_IGN);
  const ScopeExit restore_stop_handler([stop_handler] { std::ignore = std::signal(SIGTSTP, stop_handler); });
  ShellHook pre_shell(HookOutputStorage::kMemory);
  ShellHook post_shell(HookOutputStorage::kMemory);
  Result<FileDescriptor> thaw_input =
      post_shell.start_shell_with_pipe({kThawScript, "sh", hooks.post_command}, hooks.variables);
  if (!thaw_input) co_return FreezeOutcome{std::unexpected(thaw_input.error())};

  FreezeOutcome outcome;
  outcome.task_status = co_await wait_for_first(run_pre_command(runtime, hooks, pre_shell, *thaw_input),
                                                fail_on_termination_signal<Status>(runtime));
  const MonotonicTime start_time = runtime.get_monotonic_time();
  if (outcome.task_status)
    outcome.task_status = co_await wait_for_first(std::move(task), fail_on_termination_signal<Status>(runtime));
  const int pre_group = pre_shell.release_process();
  if (pre_group != 0) kill(-pre_group, SIGKILL);
  *thaw_input = FileDescriptor();
  outcome.task_duration = runtime.get_monotonic_time() - start_time;
  outcome.post_status = co_await wait_for_post_command(runtime, post_shell, pre_group, hooks.timeout);
  std::cerr << pre_shell.read_output() << post_shell.read_output();
  co_return outcome;
}

}  // namespace tidemark::cli
