#include "cli/image_check.h"

#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <csignal>

#include "cli/hook_environment.h"
#include "io/system/child_process.h"

namespace tidemark::cli {
namespace {

// Shells use the statuses above it for "not executable", "not found" and signals.
constexpr int kHighestVerdictStatus = 125;
constexpr Duration kExitPollInterval = 5ms;

Variables list_image_variables(const Json& image) {
  Variables variables = {{"TIDEMARK_IMAGE", image.value("image", "")},
                         {"TIDEMARK_POINT", image.value("point", "")},
                         {"TIDEMARK_TIME", image.value("time", "")}};
  for (const Json& volume : image.at("volumes"))
    add_uri_variable(variables, volume.value("name", ""), volume.value("nbd_uri", ""));
  return variables;
}

Task<> forward_termination_signal(SystemRuntime& runtime, pid_t pid, bool& is_interrupted) {
  co_await runtime.wait_for_termination_signal();
  is_interrupted = true;
  kill(pid, SIGTERM);
}

}  // namespace

Task<Result<bool>> run_image_check(SystemRuntime& runtime, std::vector<std::string> command, Json image) {
  for (std::string& word : command) {
    for (const Json& volume : image.at("volumes")) {
      boost::replace_all(word, '{' + volume.value("name", "") + '}', volume.value("nbd_uri", ""));
    }
  }
  CO_ASSIGN_OR_RETURN(const pid_t pid, spawn_process(std::move(command),
                                                     {.output_descriptor = STDERR_FILENO,
                                                      .environment = build_environment(list_image_variables(image))}));
  bool is_interrupted = false;
  TaskScope forwarder;
  forwarder.spawn(forward_termination_signal(runtime, pid, is_interrupted));
  int status = -1;
  while (waitpid(pid, &status, WNOHANG) == 0) co_await sleep_for(runtime, kExitPollInterval);
  if (is_interrupted) co_return make_error(ErrorCode::kFailedPrecondition, "interrupted by a signal");
  if (WIFEXITED(status) && WEXITSTATUS(status) <= kHighestVerdictStatus) co_return WEXITSTATUS(status) == 0;
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "at point {} the check ended with {} {}; it must exit with 0 (good) or 1 to {} (bad)",
                       image.value("point", ""), WIFEXITED(status) ? "status" : "signal",
                       WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status), kHighestVerdictStatus);
}

}  // namespace tidemark::cli
