#include "cli/bookmarks/application_freeze.h"

#include <fcntl.h>

#include <array>
#include <csignal>
#include <cstring>
#include <iostream>

#include "base/scope_exit.h"

namespace tidemark::cli {
namespace {

// Runs the post command, "$1", once its input ends, which the kernel also causes if this process dies. The input has
// the pre command's process group, and a second line once that command has ended. Without that line, the script kills
// the group and waits up to 2 s for its end, so that no freeze follows the thaw.
constexpr const char* kThawScript = R"(
trap '' HUP INT TERM
if read -r group; then
  if read -r line; then
    read -r line
  else
    count=0
    while [ $((count += 1)) -le 200 ] && kill -KILL "-$group" 2>/dev/null; do sleep 0.01; done
  fi
fi
trap - HUP INT TERM
exec /bin/sh -c "$1" </dev/null
)";

// Bounds that wait on a loaded machine.
constexpr Duration kPreCommandKillTimeout = 10s;

Status write_thaw_input(const FileDescriptor& descriptor, const std::string& line) {
  if (write(descriptor.get(), line.data(), line.size()) == std::ssize(line)) return {};
  return make_error(ErrorCode::kIoError, "the shell that waits to run --post has ended: {}", std::strerror(errno));
}

// Returns the descriptor whose closing starts the post command.
Result<FileDescriptor> start_thaw_shell(ShellHook& shell, const FreezeHooks& hooks) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0)
    return make_error(ErrorCode::kIoError, "cannot create a pipe: {}", std::strerror(errno));
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  RETURN_IF_ERROR(shell.start_shell({kThawScript, "sh", hooks.post_command}, hooks.variables, read_end.get()));
  return write_end;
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

}  // namespace

Task<FreezeOutcome> run_while_frozen(SystemRuntime& runtime, FreezeHooks hooks, Task<Status> task) {
  // Ctrl-Z would suspend this process with the application frozen.
  const auto stop_handler = std::signal(SIGTSTP, SIG_IGN);
  const ScopeExit restore_stop_handler([stop_handler] { std::ignore = std::signal(SIGTSTP, stop_handler); });
  ShellHook pre_shell(HookOutputStorage::kMemory);
  ShellHook post_shell(HookOutputStorage::kMemory);
  Result<FileDescriptor> thaw_input = start_thaw_shell(post_shell, hooks);
  if (!thaw_input) co_return FreezeOutcome{std::unexpected(thaw_input.error())};

  FreezeOutcome outcome;
  outcome.task_status = co_await wait_for_first(run_pre_command(runtime, hooks, pre_shell, *thaw_input),
                                                fail_on_termination_signal<Status>(runtime));
  const MonotonicTime start_time = runtime.get_monotonic_time();
  if (outcome.task_status)
    outcome.task_status = co_await wait_for_first(std::move(task), fail_on_termination_signal<Status>(runtime));
  const Duration post_timeout = hooks.timeout + (pre_shell.get_pid() != 0 ? kPreCommandKillTimeout : 0s);
  pre_shell.kill_processes();
  *thaw_input = FileDescriptor();
  outcome.task_duration = runtime.get_monotonic_time() - start_time;
  outcome.post_status = co_await post_shell.wait_for_exit(runtime, post_timeout);
  std::cerr << pre_shell.read_output() << post_shell.read_output();
  co_return outcome;
}

}  // namespace tidemark::cli
