#include "simulation/random_schedule.h"

#include "simulation/faults.h"
#include "simulation/old_etcd.h"
#include "simulation/workflows.h"
#include "source/source_keys.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kMeanWorkflowInterval = 1s;
constexpr double kAlignedFaultProbability = 0.25;

// Sleeps for `mean_interval` on average, and returns whether `deadline` is still ahead.
Task<bool> wait_for_next_start(Simulation& simulation, Duration mean_interval, Duration deadline) {
  co_await simulation.sleep_up_to(2 * mean_interval);
  co_return simulation.world.scheduler.get_time() < deadline;
}

Task<bool> wait_for_control_change(Simulation& simulation, Site site, std::string prefix) {
  co_await simulation.deployment.get_etcd(site).wait_for_change(std::move(prefix));
  co_return true;
}

Task<bool> wait_for_deadline(Simulation& simulation, Duration deadline) {
  co_await simulation.sleep(deadline - simulation.world.scheduler.get_time());
  co_return false;
}

Task<> inject_aligned_faults(Simulation& simulation, Duration deadline, const NameSet& names, Site site,
                             std::string prefix) {
  SeededRandom& random = simulation.random;
  TaskScope faults;
  while (co_await wait_for_first(wait_for_control_change(simulation, site, prefix),
                                 wait_for_deadline(simulation, deadline))) {
    if (!random.draw_boolean(kAlignedFaultProbability)) continue;
    co_await simulation.sleep_up_to(random.draw_choice<Duration>({10us, 5ms, 3 * simulation.settings.wan_latency}));
    faults.spawn(inject_fault(simulation, random.draw_element(names)));
  }
  co_await faults.wait_until_empty();
}

Task<> run_workflows(Simulation& simulation, Duration deadline) {
  const NameSet& names = simulation.settings.workflows;
  TaskScope concurrent_workflows;
  if (simulation.is_synchronous) co_await set_mode(simulation, true);
  while (!names.empty() && co_await wait_for_next_start(simulation, kMeanWorkflowInterval, deadline)) {
    const std::string& name = simulation.random.draw_element(names);
    if (is_concurrent_workflow(name)) {
      concurrent_workflows.spawn(run_workflow(simulation, name));
    } else {
      const std::optional<StoreSnapshot> snapshot = draw_etcd_snapshot(simulation);
      co_await run_workflow(simulation, name);
      if (snapshot) co_await recover_from_old_etcd(simulation, *snapshot);
    }
  }
  co_await concurrent_workflows.wait_until_empty();
}

Task<> check_points(Simulation& simulation, Duration deadline) {
  while (co_await wait_for_next_start(simulation, simulation.settings.mean_check_interval, deadline)) {
    co_await simulation.checker.run_random_check();
  }
}

}  // namespace

Task<> inject_faults(Simulation& simulation, Duration deadline, NameSet names) {
  const Settings& settings = simulation.settings;
  if (names.empty() || !settings.injects_faults) co_return;
  TaskScope faults;
  if (settings.aligns_faults) {
    for (const std::string& prefix : {kGroupPrefix, kCopySetPrefix, kLeaderPrefix}) {
      faults.spawn(inject_aligned_faults(simulation, deadline, names, Site::kRecovery, prefix));
    }
    for (const std::string& prefix : {kOrderingPrefix, kAttachmentPrefix}) {
      faults.spawn(inject_aligned_faults(simulation, deadline, names, Site::kSource, prefix));
    }
  }
  while (co_await wait_for_next_start(simulation, settings.mean_fault_interval, deadline)) {
    faults.spawn(inject_fault(simulation, simulation.random.draw_element(names)));
  }
  co_await faults.wait_until_empty();
}

Task<> run_faults_and_checks(Simulation& simulation) {
  const Duration deadline = simulation.world.scheduler.get_time() + simulation.settings.active_duration;
  TaskScope scope;
  scope.spawn(inject_faults(simulation, deadline, simulation.settings.faults));
  scope.spawn(check_points(simulation, deadline));
  scope.spawn(check_points(simulation, deadline));
  co_await simulation.sleep(simulation.settings.active_duration);
  co_await scope.wait_until_empty();
}

Task<> run_random_schedule(Simulation& simulation) {
  // Some seeds have faults during the initial copy.
  if (simulation.random.draw_boolean(0.7)) co_await simulation.wait_until_healthy();
  const Duration deadline = simulation.world.scheduler.get_time() + simulation.settings.active_duration;
  TaskScope scope;
  scope.spawn(run_faults_and_checks(simulation));
  scope.spawn(run_workflows(simulation, deadline));
  // A failback replaces the workload.
  while (co_await wait_for_next_start(simulation, 100ms, deadline)) {
    if (simulation.workload) simulation.workload->set_heavy(true);
  }
  if (simulation.workload) simulation.workload->set_heavy(false);
  co_await scope.wait_until_empty();
  co_await check_skipped_etcd_loss(simulation);
}

Task<> run_schedule_and_cut_power(Simulation& simulation) {
  co_await run_random_schedule(simulation);
  if (!simulation.settings.injects_faults) co_return;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  crash_nodes(simulation.deployment.list_nodes(), CrashKind::kPowerLoss).clear();
}

}  // namespace tidemark::simulation
