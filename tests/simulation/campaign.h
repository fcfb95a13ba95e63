// Runs many seeds, each in a child process, because a violation aborts.
#pragma once

#include "simulation/seed_run.h"

namespace tidemark::simulation {

struct CampaignOptions {
  RunOptions run;  // Without a scenario, each seed selects one, and the campaign must reach every probe.
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  size_t job_count = 1;
  size_t maximum_failure_count = 10;
  bool lists_probes = false;
  std::string replay_command;  // Without the --scenario and --seed options.
};

// Prints each failure with its replay command, and a summary. Returns whether the campaign passed.
bool run_campaign(const CampaignOptions& options);

}  // namespace tidemark::simulation
