// The command line of tidemark-simulation; see docs/internals/simulation.md.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "simulation/campaign.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

constexpr int kUsageErrorStatus = 2;

// Adds an option whose value is a comma-separated subset of `names`, or "none".
void add_name_set_option(CLI::App& parser, const std::string& option, NameSet names, std::optional<NameSet>& target,
                         std::string& replay_command) {
  names.insert("none");
  const auto store_names = [&target, &replay_command, option](const std::vector<std::string>& values) {
    target.emplace(values.begin(), values.end()).erase("none");
    replay_command += fmt::format(" {} {}", option, fmt::join(values, ","));
  };
  parser.add_option_function<std::vector<std::string>>(option, store_names, "Use these instead of the scenario's")
      ->delimiter(',')
      ->check(CLI::IsMember(names));
}

void parse_seed_range(const std::string& text, CampaignOptions& options) {
  const size_t separator = text.find("..");
  const bool has_first = separator != std::string::npos;
  if ((has_first && !CLI::detail::lexical_cast(text.substr(0, separator), options.first_seed)) ||
      !CLI::detail::lexical_cast(has_first ? text.substr(separator + 2) : text, options.last_seed) ||
      options.first_seed > options.last_seed) {
    throw CLI::ValidationError("--seeds", "expected FIRST..LAST or a count, not " + text);
  }
}

int run_command(int argument_count, char** arguments) {
  CampaignOptions options{.job_count = std::max(1U, std::thread::hardware_concurrency()),
                          .replay_command = arguments[0]};
  std::map<std::string, const Scenario*> scenarios = {{"all", nullptr}};
  for (const Scenario& scenario : list_scenarios()) scenarios.emplace(scenario.name, &scenario);
  std::string scenario_name(list_scenarios().front().name);
  uint64_t seed = 0;
  int verbosity = 0;

  CLI::App parser("Runs both sites of Tidemark in one deterministic process, with faults, and checks its promises.");
  CLI::Option* seed_option = parser.add_option("--seed", seed, "Run one seed in this process");
  parser
      .add_option_function<std::string>(
          "--seeds", [&](const std::string& text) { parse_seed_range(text, options); },
          "Run the seeds FIRST..LAST, or 1 to this count")
      ->excludes(seed_option);
  parser.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::PositiveNumber);
  parser
      .add_option("--scenario", scenario_name, "The schedule; `all` selects one per seed, and must reach every probe")
      ->check(CLI::IsMember(scenarios));
  add_name_set_option(parser, "--faults", list_fault_names(), options.run.faults, options.replay_command);
  add_name_set_option(parser, "--workflows", list_workflow_names(), options.run.workflows, options.replay_command);
  parser.add_option("--max-failures", options.maximum_failure_count, "Start no seed after this many have failed")
      ->check(CLI::PositiveNumber);
  parser.add_flag("--probes", options.lists_probes, "Print the count of every probe");
  parser.add_flag("-v,--verbose", verbosity, "Log; twice adds every admin request, three times every write");
  try {
    parser.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : kUsageErrorStatus;
  }

  constexpr std::array kLogLevels = {spdlog::level::off, spdlog::level::info, spdlog::level::debug,
                                     spdlog::level::trace};
  options.run.log_level = kLogLevels[std::clamp<int>(verbosity, 0, kLogLevels.size() - 1)];
  options.run.scenario = scenarios.at(scenario_name);
  if (seed_option->empty()) return run_campaign(options) ? 0 : 1;
  if (options.run.scenario == nullptr) options.run.scenario = &select_scenario(seed);
  const RunSummary summary = run_seed(options.run, seed);
  fmt::print("passed events={} simulated_seconds={} trace_hash={:016x}\n", summary.event_count,
             to_seconds(summary.simulated_time), summary.trace_hash);
  return 0;
}

}  // namespace
}  // namespace tidemark::simulation

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception ends the run as a failure.
int main(int argument_count, char** arguments) { return tidemark::simulation::run_command(argument_count, arguments); }
