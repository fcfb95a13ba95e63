#include "simulation/seed_run.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

namespace tidemark::simulation {
namespace {

// How long the operations of a phase may take beyond the schedule itself.
constexpr Duration kRecoveryTimeout = 300s;

// Replaces OpenSSL's generator of archive keys. Key identifiers are compressed with the index blocks, so they affect
// the sizes of objects.
std::optional<SeededRandom> key_random;

// Prefixes each line with the simulated time and the node.
class SimulationSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulationSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const SimulatedProcess* process = scheduler_.get_current_process();
    const std::string_view text(message.payload.data(), message.payload.size());
    fmt::print(stderr, "{:11.6f} {:9} {} {}\n", to_seconds(scheduler_.get_time()),
               process == nullptr || text.starts_with("simulation_") ? "-" : process->name,
               spdlog::level::to_short_c_str(message.level), text);
  }
  void flush_() override {}

  const Scheduler& scheduler_;
};

// Runs `start_task` for each group, concurrently.
void run_phase(Simulation& first, std::string_view phase, const std::function<Task<>(Simulation&)>& start_task,
               Duration timeout) {
  spdlog::info("simulation_phase name={}", phase);
  Scheduler& scheduler = first.world.scheduler;
  TaskScope scope;
  for (Simulation* group : first.list_groups()) scope.spawn(start_task(*group));
  if (scheduler.run_until([&scope] { return scope.is_empty(); }, timeout)) return;
  std::string results;
  for (Simulation* group : first.list_groups()) {
    for (const Site site : {Site::kSource, Site::kRecovery}) {
      std::ignore = scheduler.run_until_complete(group->deployment.get_status(site));
    }
    results += fmt::format("\ngroup={}{}", group->settings.group_name, group->deployment.format_last_results());
  }
  TIDEMARK_CHECK(false, "phase={} did not finish within timeout_s={}; the last results were:{}", phase, timeout / 1s,
                 results);
}

}  // namespace

// The linker redirects the calls of RAND_priv_bytes here.
int generate_seeded_bytes(uint8_t* bytes, int count) asm("__wrap_RAND_priv_bytes");
int generate_seeded_bytes(uint8_t* bytes, int count) {
  std::generate_n(bytes, count, [] { return static_cast<uint8_t>(key_random.value().draw_bits()); });
  return 1;
}

void log_simulated_time(const Scheduler& scheduler, spdlog::level::level_enum level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<SimulationSink>(scheduler)));
  spdlog::set_level(level);
}

RunSummary run_seed(const RunOptions& options, uint64_t seed) {
  key_random.emplace(seed);
  SimulatedWorld world(seed);
  log_simulated_time(world.scheduler, options.log_level);
  Settings settings = draw_settings(world.scheduler.get_random());
  options.scenario->configure(settings, world.scheduler.get_random());
  // With the default, few faults make a write late within a term.
  if (seed % 2 == 0 && !settings.requires_default_grant_timeout) settings.grant_timeout = 70ms;
  settings.faults = options.faults.value_or(settings.faults);
  settings.workflows = options.workflows.value_or(settings.workflows);
  fmt::print(stderr, "seed={} {}\n", seed, format_settings(settings));

  Simulation simulation(world, settings);
  std::optional<Simulation> second_group;
  if (!settings.second_group_volumes.empty()) {
    second_group.emplace(simulation, draw_second_group_settings(settings, simulation.random));
  }
  run_phase(simulation, "start", &Simulation::start, kRecoveryTimeout);
  run_phase(simulation, "scenario", options.scenario->run, settings.active_duration + kRecoveryTimeout);
  run_phase(simulation, "convergence", &Simulation::check_convergence, kRecoveryTimeout);
  spdlog::set_level(spdlog::level::off);
  return {world.scheduler.get_trace_hash(), world.scheduler.get_event_count(), world.scheduler.get_time()};
}

}  // namespace tidemark::simulation
