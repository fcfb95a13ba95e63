#include "simulation/impairments.h"

#include "base/log.h"
#include "simulation/fault_choices.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

// The writes of a pause are tracked as dirty blocks, which the resync then sends in the order of their offsets.
Task<Impairment> start_resync(Simulation& simulation) {
  co_await simulation.deployment.execute_until_success("group.pause");
  co_await simulation.sleep(simulation.random.draw_duration(500ms, 2s));
  Impairment impairment;
  impairment.guards.push_back(throttle_link(simulation));
  co_await simulation.deployment.execute_until_success("group.resume");
  co_await simulation.sleep_up_to(1500ms);
  if (simulation.random.draw_boolean(0.7)) {
    impairment = start_outage(simulation);
    // Otherwise the batches in flight would still arrive.
    simulation.world.network.reset_channels("source", "recovery");
  }
  co_return impairment;
}

}  // namespace

Task<Impairment> impair_replication(Simulation& simulation) {
  const uint64_t percentile = simulation.random.draw_below(100);
  if (percentile < 20) co_return Impairment();
  if (percentile < 50 && !simulation.is_synchronous) co_return co_await start_resync(simulation);
  Impairment impairment = start_outage(simulation);
  co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({1ms, 500ms, 5s}));
  co_return impairment;
}

Impairment start_outage(Simulation& simulation) {
  Impairment impairment{.is_outage = true};
  const uint64_t kind = simulation.random.draw_below(5);
  if (kind == 0) {
    impairment.guards = crash_nodes(list_site_nodes(simulation, Site::kSource), CrashKind::kPowerLoss);
  } else if (kind == 1) {
    impairment.guards.push_back(partition_network(simulation, "source", "recovery"));
  } else {
    Node& host = draw_node(simulation, simulation.deployment.list_hosts());
    impairment.silent_host = host.get_name();
    impairment.guards.push_back(kind == 2 ? partition_network(simulation, host.get_name(), "*")
                                          : host.crash(kind == 3 ? CrashKind::kKill : CrashKind::kPowerLoss));
  }
  return impairment;
}

UndoGuard throttle_link(Simulation& simulation) {
  LinkConditions conditions = simulation.deployment.get_normal_wan_conditions();
  conditions.bytes_per_second = 50'000;
  spdlog::info("simulation_link_throttled bytes_per_second={}", conditions.bytes_per_second);
  simulation.world.network.set_wan_conditions(conditions);
  return make_undo_guard([&simulation] {
    simulation.world.network.set_wan_conditions(simulation.deployment.get_normal_wan_conditions());
  });
}

}  // namespace tidemark::simulation
