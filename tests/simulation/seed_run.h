// Runs one seed in the current process.
#pragma once

#include <optional>

#include "base/log.h"
#include "simulation/scenarios.h"

namespace tidemark::simulation {

struct RunOptions {
  const Scenario* scenario = nullptr;
  // These replace the scenario's choice.
  std::optional<NameSet> faults;
  std::optional<NameSet> workflows;
  spdlog::level::level_enum log_level = spdlog::level::off;
};

struct RunSummary {
  bool operator==(const RunSummary&) const = default;

  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  Duration simulated_time{};
};

// Logs to standard error. Aborts on a violation, and if the system does not recover once the faults have ended.
RunSummary run_seed(const RunOptions& options, uint64_t seed);

// Replaces the default logger. `scheduler` must outlive the last message.
void log_simulated_time(const Scheduler& scheduler, spdlog::level::level_enum level);

}  // namespace tidemark::simulation
