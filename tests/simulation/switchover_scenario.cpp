#include "simulation/switchover_scenario.h"

#include "simulation/paired_run.h"
#include "simulation/random_schedule.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

void configure_pair(Settings& settings, SeededRandom& random, NameSet steps) {
  set_host_count(settings, random, random.draw_between(1, 2), random.draw_choice<uint64_t>({0, 2 * kMebibyte}));
  settings.has_standby_hosts = true;
  settings.active_duration = random.draw_duration(10s, 25s);
  settings.mean_fault_interval = random.draw_choice<Duration>({1s, 2s, 4s});
  settings.site_steps = std::move(steps);
  settings.faults = draw_subset(random, kPairFaultNames);
}

}  // namespace

void configure_switchovers(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"switchover"});
}

void configure_site_losses(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"site_loss"});
}

void configure_takeovers(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"takeover", "interruption"});
}

void configure_takeover_votes(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"contested_takeover", "repeated_commands"});
}

void configure_outdated_failovers(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"outdated_failover", "switchover"});
}

void configure_unreported_activations(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"unreported_activation"});
  settings.faults.clear();
}

void configure_standby_disks(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"standby_disk", "paired_rollback"});
  settings.active_duration = random.draw_duration(20s, 40s);
}

void configure_both_directions(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"switchover", "site_loss", "takeover", "interruption", "mode", "grow_volume"});
}

void configure_random_standby(Settings& settings, SeededRandom& random) {
  configure_pair(settings, random, {"switchover", "site_loss", "takeover", "interruption"});
  settings.active_duration = random.draw_duration(5s, 12s);
  settings.workflows = draw_subset(random, list_workflow_names());
  settings.workflows.insert("bookmark");
  settings.faults.merge(draw_subset(
      random, {"bit_flip", "disk_error", "double_damage", "late_mount", "late_volume", "lost_disk", "lost_marks"}));
}

Task<> move_between_sites(Simulation& simulation) { co_await PairedRun(simulation).run_steps(); }

}  // namespace tidemark::simulation
