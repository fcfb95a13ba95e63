#include <fcntl.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <unistd.h>

#include <iostream>

#include "base/log.h"
#include "cli/command_line.h"
#include "cli/command_list.h"

// jemalloc's options. Buffers move between threads, so few arenas reuse them best, and memory that is returned to the
// kernel must be faulted in and zeroed again.
extern "C" const char* const malloc_conf = "narenas:2,dirty_decay_ms:30000";

namespace {

// A closed standard descriptor would be reused for a volume or a socket, which would then receive the log. The
// replacement is read-only, so writes to it still fail.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
}

// Standard output is reserved for results. SPDLOG_LEVEL=debug in the environment lowers the level.
void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tidemark"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

}  // namespace

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): only allocation failures throw.
  reserve_standard_descriptors();
  configure_logging();
  tidemark::cli::CommandList commands;
  tidemark::cli::add_all_commands(commands);
  return tidemark::cli::run_command_line(commands, {arguments + 1, arguments + argument_count}, std::cout, std::cerr);
}
