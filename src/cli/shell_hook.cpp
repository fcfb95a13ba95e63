#include "cli/shell_hook.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "base/log.h"
#include "base/scope_exit.h"
#include "base/units.h"
#include "io/system/child_process.h"

namespace tidemark::cli {
namespace {

constexpr Duration kHookPollInterval = 2ms;
constexpr off_t kMaximumHookOutputBytes = 64 * kKibibyte;

// Unlike a pipe, a file does not break a server that the command leaves running.
FileDescriptor create_output_file(HookOutputStorage storage) {
  if (storage == HookOutputStorage::kMemory) return FileDescriptor(memfd_create("hook-output", MFD_CLOEXEC));
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::tmpfile(), std::fclose);
  return FileDescriptor(file ? dup(fileno(file.get())) : -1);
}

}  // namespace

Status ShellHook::start_shell(std::vector<std::string> arguments, Variables variables, int input_descriptor) {
  output_ = create_output_file(storage_);
  if (!output_.is_valid())
    return make_error(ErrorCode::kIoError, "cannot create a temporary file: {}", std::strerror(errno));
  arguments.insert(arguments.begin(), {"/bin/sh", "-c"});
  ASSIGN_OR_RETURN(pid_,
                   spawn_process(std::move(arguments),
                                 {output_.get(), true, build_environment(std::move(variables)), input_descriptor}));
  return {};
}

Result<FileDescriptor> ShellHook::start_shell_with_pipe(std::vector<std::string> arguments, Variables variables) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0)
    return make_error(ErrorCode::kIoError, "cannot create a pipe: {}", std::strerror(errno));
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  RETURN_IF_ERROR(start_shell(std::move(arguments), std::move(variables), read_end.get()));
  return write_end;
}

Task<Status> ShellHook::wait_for_exit(Runtime& runtime, Duration timeout) {
  const MonotonicTime deadline = runtime.get_monotonic_time() + timeout;
  int status = -1;
  while (waitpid(pid_, &status, WNOHANG) == 0) {
    if (runtime.get_monotonic_time() >= deadline)
      co_return make_error(ErrorCode::kTimeout, "the command did not end within timeout={}", format_duration(timeout));
    co_await sleep_for(runtime, kHookPollInterval);
  }
  pid_ = 0;
  if (status == 0) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition, "the command ended with {} {}",
                       WIFEXITED(status) ? "status" : "signal",
                       WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
}

void ShellHook::kill_processes() {
  if (const int pid = std::exchange(pid_, 0); pid != 0 && kill(-pid, SIGKILL) == 0) waitpid(pid, nullptr, 0);
}

std::string ShellHook::read_output() const {
  const off_t size = std::max<off_t>(lseek(output_.get(), 0, SEEK_END), 0);
  std::string text(std::min(size, kMaximumHookOutputBytes), '\0');
  text.resize(std::max<ssize_t>(pread(output_.get(), text.data(), text.size(), size - std::ssize(text)), 0));
  return text;
}

Task<Status> run_shell_hook(Runtime& runtime, std::string command, Variables variables, Duration timeout,
                            std::string& output) {
  ShellHook hook(HookOutputStorage::kTemporaryFile);
  CO_RETURN_IF_ERROR(hook.start_shell({std::move(command)}, std::move(variables)));
  // The pipe closes if this process is killed. A resumed plan would otherwise run beside the surviving command.
  ShellHook watchdog(HookOutputStorage::kMemory);
  CO_ASSIGN_OR_RETURN(const FileDescriptor watchdog_input,
                      watchdog.start_shell_with_pipe({fmt::format("read line || kill -KILL -{}", hook.get_pid())}, {}));
  const ScopeExit read_output([&] {
    watchdog.kill_processes();
    hook.kill_processes();
    output = hook.read_output();
  });
  co_return co_await hook.wait_for_exit(runtime, timeout);
}

void handle_signals_during_hooks(SystemRuntime& runtime) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  // The log line for a signal would block if standard error is on a frozen file system.
  spdlog::set_level(spdlog::level::off);
  runtime.handle_signals();
}

}  // namespace tidemark::cli
