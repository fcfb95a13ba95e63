#include "cli/image_check.h"

#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <cstring>

#include "io/child_process.h"

namespace tidemark::cli {
namespace {

// Shells use the statuses above it for "not executable", "not found" and signals.
constexpr int kHighestVerdictStatus = 125;
constexpr Duration kExitPollInterval = 5ms;

// The image's variables come first, so that they override inherited ones.
std::vector<std::string> build_environment(const Json& image) {
  std::vector<std::string> variables = {"TIDEMARK_IMAGE=" + image.value("image", ""),
                                        "TIDEMARK_POINT=" + image.value("point", ""),
                                        "TIDEMARK_TIME=" + image.value("time", "")};
  for (const Json& volume : image.at("volumes")) {
    std::string name = boost::to_upper_copy(volume.value("name", ""));
    std::ranges::replace_if(name, !boost::is_alnum(), '_');
    variables.push_back(fmt::format("TIDEMARK_URI_{}={}", name, volume.value("nbd_uri", "")));
  }
  const size_t own_count = variables.size();
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view prefix(*variable, std::strcspn(*variable, "=") + 1);
    const auto is_overridden = [prefix](const std::string& own) { return own.starts_with(prefix); };
    if (std::ranges::none_of(std::span(variables).first(own_count), is_overridden)) variables.emplace_back(*variable);
  }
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
  CO_ASSIGN_OR_RETURN(const pid_t pid, spawn_process(std::move(command), {.output_descriptor = STDERR_FILENO,
                                                                          .environment = build_environment(image)}));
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
