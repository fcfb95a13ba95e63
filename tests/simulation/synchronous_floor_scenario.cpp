#include "simulation/synchronous_floor_scenario.h"

#include "simulation/restore_workflows.h"
#include "simulation/workflow_scenarios.h"

namespace tidemark::simulation {
namespace {

constexpr int kModeChangeCount = 20;

// Returns a tick at which every write to the volumes of `hosts` has been acknowledged.
Task<Tick> write_to_hosts(Simulation& simulation, NameSet hosts) {
  Workload::Options options{.name = "the running hosts", .worker_count = simulation.settings.worker_count};
  options.connect = [&simulation](const VolumeLayout& layout) {
    return VolumeConnection::open(simulation.deployment.get_node(layout.host), layout.name, layout);
  };
  for (const VolumeLayout& layout : simulation.settings.volumes) {
    if (hosts.contains(layout.host)) options.volumes.insert(layout.name);
  }
  const std::unique_ptr<Workload> workload = simulation.create_workload(simulation.get_history(), std::move(options));
  workload->resume();
  co_await workload->write_every_volume();
  co_await workload->pause();
  co_return simulation.counter.take_tick();
}

// Each change begins a session on the running hosts only.
Task<> change_mode_repeatedly(Simulation& simulation) {
  const Json leave_arguments = {{"mode", "async"}, {"stopped_hosts", Json::array({"host2"})}};
  const Json enter_arguments = {{"mode", "sync"}, {"timeout", "1s"}};
  for (int count = 0; count < kModeChangeCount; ++count) {
    co_await simulation.deployment.execute_until_success("group.set_mode", leave_arguments);
    std::ignore = co_await simulation.deployment.execute("group.set_mode", enter_arguments);
  }
}

}  // namespace

void configure_synchronous_floor(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 3);
  settings.is_synchronous = true;
  settings.retention = 24h;
  settings.journal_size_bytes = kGibibyte;
  settings.active_duration = 5min;
}

Task<> fail_over_with_returned_host(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  co_await simulation.create_bookmark();
  simulation.checker.set_history(1, nullptr);
  simulation.checker.require_volumes({get_generation_base(1), 0}, {});
  UndoGuard outage = deployment.get_node("host1").crash(CrashKind::kKill);
  const Json exclusion = {{"exclude_hosts", Json::array({"host1"})}};
  co_await deployment.execute_until_success("failover", exclusion);
  const Json latest = {{"at", "latest"}};
  const Json target = co_await deployment.execute_until_success("point.resolve", latest);
  co_await deployment.execute_until_success("failback");

  const NameSet running_hosts{"host0", "host1"};
  Tick required_tick = 0;
  TaskScope rollback;
  if (simulation.random.draw_boolean()) {
    outage = deployment.get_node("host2").crash(CrashKind::kKill);
    required_tick = co_await write_to_hosts(simulation, running_hosts);
    if (simulation.random.draw_boolean()) co_await change_mode_repeatedly(simulation);
  } else {
    outage.reset();
    co_await write_to_hosts(simulation, running_hosts);
    simulation.overwritten_volumes = simulation.protected_volumes;
    rollback.spawn(attempt_rollback(simulation, get_point(target.at("point"))));
    while (deployment.get_spec().restore().phase() != pb::Restore::PHASE_OVERWRITE) co_await simulation.sleep(1ms);
    outage = deployment.get_node("host2").crash(CrashKind::kKill);
    required_tick = co_await write_to_hosts(simulation, {"host1"});
  }

  co_await deployment.execute_until_success("failover");
  const Image served = co_await deployment.read_served_volumes();
  TIDEMARK_CHECK(list_keys(served) == simulation.protected_volumes, "the failover omits a volume of group={}",
                 simulation.settings.group_name);
  simulation.get_history().check_image(served, {required_tick, kNever}, "the failover image");
  co_await rollback.wait_until_empty();
  outage.reset();
  co_await fail_back_to_new_history(simulation);
}

}  // namespace tidemark::simulation
