#include "io/system/child_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <system_error>

#include "base/scope_exit.h"

namespace tidemark {
namespace {

std::vector<char*> get_null_terminated_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

std::unexpected<Error> make_start_error(const std::string& program, int error_number) {
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError, "cannot run {:?}: {}", program,
                    std::system_category().message(error_number));
}

}  // namespace

Result<int> spawn_process(std::vector<std::string> command, SpawnOptions options) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const ScopeExit destroy_actions([&actions] { posix_spawn_file_actions_destroy(&actions); });
  posix_spawn_file_actions_adddup2(&actions, options.output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, options.output_descriptor, STDERR_FILENO);
  if (options.input_descriptor >= 0) {
    posix_spawn_file_actions_adddup2(&actions, options.input_descriptor, STDIN_FILENO);
  } else if (options.is_detached) {
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  if (options.is_detached) posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  const ScopeExit destroy_attributes([&attributes] { posix_spawnattr_destroy(&attributes); });
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  constexpr short kSignalFlags = POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF;
  posix_spawnattr_setflags(&attributes, options.is_detached ? kSignalFlags | POSIX_SPAWN_SETSID : kSignalFlags);

  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, command.front().c_str(), &actions, &attributes, get_null_terminated_pointers(command).data(),
                   options.environment ? get_null_terminated_pointers(*options.environment).data() : environ);
  if (error_number != 0) return make_start_error(command.front(), error_number);
  return pid;
}

Error execute_command(std::vector<std::string> command) {
  execvp(command.front().c_str(), get_null_terminated_pointers(command).data());
  return make_start_error(command.front(), errno).error();
}

}  // namespace tidemark
