#include "simulation/faults.h"

#include "base/log.h"
#include "simulation/disk_faults.h"
#include "simulation/fault_choices.h"
#include "simulation/old_etcd.h"
#include "simulation/source_etcd_scenarios.h"
#include "simulation/spill_faults.h"
#include "simulation/upgrade_faults.h"
#include "simulation/witness_faults.h"

namespace tidemark::simulation {
namespace {

UndoGuard block_direction(Simulation& simulation, const std::string& sender, const std::string& receiver) {
  spdlog::info("simulation_block sender={} receiver={}", sender, receiver);
  simulation.world.network.block_traffic(sender, receiver);
  return make_undo_guard([&network = simulation.world.network, sender, receiver] {
    spdlog::info("simulation_unblock sender={} receiver={}", sender, receiver);
    network.unblock_traffic(sender, receiver);
  });
}

Task<> crash_node(Simulation& simulation, CrashKind kind) {
  Node& node = draw_any_node(simulation);
  // A second crash interrupts the recovery from the first.
  do {
    const UndoGuard outage = simulation.random.draw_boolean()
                                 ? node.crash(kind)
                                 : co_await node.crash_after_mutations(kind, simulation.random.draw_below(12));
    co_await wait_for_fault_duration(simulation);
  } while (simulation.random.draw_boolean(0.2));
}

Task<> crash_together(Simulation& simulation, std::vector<Node*> nodes, CrashKind kind) {
  std::vector<UndoGuard> outages = crash_nodes(nodes, kind);
  co_await wait_for_fault_duration(simulation);
  while (!outages.empty()) {
    outages.erase(outages.begin() + simulation.random.draw_below(outages.size()));
    co_await simulation.sleep_up_to(300ms);
  }
}

Task<> stop_etcd(Simulation& simulation, Site site) {
  SimulatedEtcd& etcd = simulation.deployment.get_etcd(site);
  spdlog::info("simulation_etcd_down site={}", get_site_name(site));
  etcd.set_quorum(false);
  co_await wait_for_fault_duration(simulation);
  spdlog::info("simulation_etcd_up site={}", get_site_name(site));
  if (simulation.random.draw_boolean(0.3)) etcd.compact_history();
  etcd.set_quorum(true);
}

Task<> kill_node(Simulation& simulation) { return crash_node(simulation, CrashKind::kKill); }

Task<> cut_node_power(Simulation& simulation) { return crash_node(simulation, CrashKind::kPowerLoss); }

Task<> cut_site_power(Simulation& simulation) {
  const Site site = draw_site(simulation);
  TaskScope scope;
  scope.spawn(stop_etcd(simulation, site));
  co_await crash_together(simulation, list_site_nodes(simulation, site), CrashKind::kPowerLoss);
  co_await scope.wait_until_empty();
}

Task<> kill_site_appliances(Simulation& simulation) {
  return crash_together(simulation, simulation.deployment.list_appliances(draw_site(simulation)), CrashKind::kKill);
}

Task<> stop_host(Simulation& simulation) {
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  const UndoGuard outage = co_await draw_node(simulation, simulation.deployment.list_hosts()).stop_cleanly();
  co_await wait_for_fault_duration(simulation);
}

Task<> stop_appliance(Simulation& simulation) {
  Node& node = draw_node(simulation, simulation.deployment.list_appliances(draw_site(simulation)));
  const UndoGuard outage = co_await node.stop_cleanly();
  co_await wait_for_fault_duration(simulation);
}

Task<> suspend_node(Simulation& simulation) {
  Node& node = draw_any_node(simulation);
  simulation.may_requests_stall |= node.is_host();
  const UndoGuard suspension = node.suspend();
  co_await wait_for_fault_duration(simulation);
}

Task<> isolate_node(Simulation& simulation) {
  const Node& node = draw_any_node(simulation);
  std::string first = node.get_name();
  std::string second = simulation.random.draw_choice<std::string>(
      {"*", "*", node.get_site(), node.get_site() + "-etcd", draw_any_node(simulation).get_name()});
  if (simulation.random.draw_boolean()) std::swap(first, second);
  const UndoGuard partition = simulation.random.draw_boolean(0.3) ? block_direction(simulation, first, second)
                                                                  : partition_network(simulation, first, second);
  co_await wait_for_fault_duration(simulation);
}

// Each node of a site, its etcd and the other site are on one of two sides.
Task<> split_site(Simulation& simulation) {
  const Site site = draw_site(simulation);
  std::vector<std::string> names = {simulation.deployment.get_etcd(site).get_name()};
  if (simulation.random.draw_boolean()) names.emplace_back(site == Site::kSource ? "recovery" : "source");
  for (const Node* node : list_site_nodes(simulation, site)) names.push_back(node->get_name());
  std::array<std::vector<std::string>, 2> sides;
  for (const std::string& name : names) simulation.random.draw_element(sides).push_back(name);
  std::vector<UndoGuard> partitions;
  for (const std::string& first : sides[0]) {
    for (const std::string& second : sides[1]) partitions.push_back(partition_network(simulation, first, second));
  }
  co_await wait_for_fault_duration(simulation);
}

Task<> delay_calls(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  CallTracker& calls = simulation.deployment.get_calls();
  if (calls.get_latest_calls().empty()) co_return;
  CallPattern pattern = random.draw_element(calls.get_latest_calls()).second;
  if (random.draw_boolean()) pattern.caller = "*";
  if (random.draw_boolean()) pattern.callee = "*";
  pattern.phase = random.draw_choice({CallPhase::kRequest, CallPhase::kReply});
  CallDelay delay(calls, std::move(pattern));
  do {
    co_await wait_for_fault_duration(simulation);
    if (delay.get_held_count() > 0) delay.release_oldest();
  } while (random.draw_boolean(0.3));
}

Task<> cut_link(Simulation& simulation) {
  do {
    UndoGuard partition = partition_network(simulation, "source", "recovery");
    if (simulation.random.draw_boolean(0.3)) simulation.world.network.reset_channels("source", "recovery");
    co_await wait_for_fault_duration(simulation);
    partition.reset();
    co_await simulation.sleep_up_to(500ms);
  } while (simulation.random.draw_boolean(0.3));
}

Task<> slow_link(Simulation& simulation) {
  LinkConditions conditions = simulation.deployment.get_normal_wan_conditions();
  conditions.latency = simulation.random.draw_duration(conditions.latency, 400ms);
  conditions.bytes_per_second = simulation.random.draw_choice<uint64_t>({30'000, 200'000, 1'000'000});
  simulation.world.network.set_wan_conditions(conditions);
  co_await wait_for_fault_duration(simulation);
  simulation.world.network.set_wan_conditions(simulation.deployment.get_normal_wan_conditions());
}

Task<> misdeliver_messages(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  const auto add_faults = [&random](LinkConditions conditions) {
    conditions.stall_probability = random.draw_choice({0.0, 0.01, 0.1});
    conditions.reorder_probability = random.draw_choice({0.0, 0.01, 0.2});
    conditions.duplicate_probability = random.draw_choice({0.0, 0.01, 0.2});
    conditions.maximum_extra_delay = random.draw_choice<Duration>({1ms, 20ms, 200ms, 2s});
    return conditions;
  };
  SimulatedNetwork& network = simulation.world.network;
  network.set_local_conditions(add_faults(simulation.deployment.get_normal_local_conditions()));
  network.set_wan_conditions(add_faults(simulation.deployment.get_normal_wan_conditions()));
  co_await simulation.sleep_up_to(4s);
  network.set_local_conditions(simulation.deployment.get_normal_local_conditions());
  network.set_wan_conditions(simulation.deployment.get_normal_wan_conditions());
}

Task<> reset_connections(Simulation& simulation) {
  for (uint64_t count = simulation.random.draw_between(1, 5); count > 0; --count) {
    simulation.world.network.reset_channels(draw_any_node(simulation).get_name(), "*", 0.5);
    co_await simulation.sleep_up_to(200ms);
  }
}

Task<> stop_any_etcd(Simulation& simulation) { return stop_etcd(simulation, draw_site(simulation)); }

// The appliances usually restart with it, as when their machines were also the members of the cluster.
Task<> lose_source_etcd(Simulation& simulation) {
  // The mode may go back to the last one that the recovery site has recorded.
  simulation.may_requests_stall = true;
  for (Simulation* group : simulation.list_groups()) group->has_lost_etcd = true;
  std::vector<UndoGuard> outages;
  if (simulation.random.draw_boolean(0.7)) {
    outages = crash_nodes(simulation.deployment.list_appliances(Site::kSource), CrashKind::kKill);
  }
  spdlog::info("simulation_etcd_erased site=source");
  simulation.deployment.get_etcd(Site::kSource).erase_data();
  co_await stop_etcd(simulation, Site::kSource);
}

// Its members run on empty directories for a while, as before a late mount.
Task<> empty_recovery_etcd(Simulation& simulation) {
  const auto reservation = simulation.data_loss_lock.try_acquire();
  if (!reservation) co_return;
  spdlog::info("simulation_etcd_erased site=recovery");
  const UndoGuard outage = simulation.deployment.unmount_recovery_etcd();
  co_await wait_for_fault_duration(simulation);
}

Task<> fail_etcd_requests(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  SimulatedEtcd& etcd = simulation.deployment.get_etcd(draw_site(simulation));
  etcd.set_conditions({.maximum_latency = random.draw_choice<Duration>({2ms, 50ms, 500ms}),
                       .request_failure_probability = random.draw_choice({0.0, 0.1, 0.5}),
                       .watch_failure_probability = random.draw_choice({0.0, 0.3}),
                       .watch_stall_probability = random.draw_choice({0.0, 0.3})});
  co_await simulation.sleep_up_to(5s);
  etcd.set_conditions({});
}

// The offset stays, so the run ends with skewed clocks.
Task<> step_clock(Simulation& simulation) {
  Node& node = draw_any_node(simulation);
  const auto magnitude = simulation.random.draw_choice<Duration>({100ms, 10s, 1h, 24h * 400});
  const Duration offset = simulation.random.draw_duration(0us, 2 * magnitude) - magnitude;
  spdlog::info("simulation_clock_step node={} offset_seconds={}", node.get_name(), to_seconds(offset));
  node.set_wall_clock_offset(offset);
  co_return;
}

const std::map<std::string, Task<> (*)(Simulation&)>& get_faults() {
  static const std::map<std::string, Task<> (*)(Simulation&)> faults = {
      {"appliances_down", kill_site_appliances},
      {"bit_flip", flip_bits},
      {"clean_stop", stop_host},
      {"clock", step_clock},
      {"delayed_call", delay_calls},
      {"disk_error", fail_disk_operations},
      {"disk_full", fill_disk},
      {"double_damage", damage_two_appliances},
      {"empty_etcd", empty_recovery_etcd},
      {"etcd_down", stop_any_etcd},
      {"etcd_error", fail_etcd_requests},
      {"handover", stop_appliance},
      {"kill", kill_node},
      {"late_mount", mount_disks_late},
      {"late_volume", mount_volumes_late},
      {"link_down", cut_link},
      {"lost_disk", replace_disk},
      {"lost_etcd", lose_source_etcd},
      {"lost_marks", lose_state_sector},
      {"lost_witness", lose_witness_records},
      {"message", misdeliver_messages},
      {"old_etcd", restore_old_etcd_briefly},
      {"partition", isolate_node},
      {"power_loss", cut_node_power},
      {"removed_disk", remove_production_disk},
      {"reset", reset_connections},
      {"restored_source_etcd", restore_source_etcd},
      {"site_power_loss", cut_site_power},
      {"slow_disk", slow_disk},
      {"slow_link", slow_link},
      {"slow_witness", delay_witness},
      {"spill_disk", impair_spill_disk},
      {"spill_restart", restart_with_spill},
      {"split_site", split_site},
      {"suspend", suspend_node},
      {"upgrade", change_releases},
  };
  return faults;
}

}  // namespace

NameSet list_fault_names() { return list_keys(get_faults()); }

Task<> inject_fault(Simulation& simulation, const std::string& name) {
  spdlog::info("simulation_fault name={}", name);
  return get_faults().at(name)(simulation);
}

UndoGuard partition_network(Simulation& simulation, const std::string& first, const std::string& second) {
  const auto directions = std::make_shared<std::array<UndoGuard, 2>>();
  *directions = {block_direction(simulation, first, second), block_direction(simulation, second, first)};
  return make_undo_guard([directions] { *directions = {}; });
}

std::vector<UndoGuard> crash_nodes(const std::vector<Node*>& nodes, CrashKind kind) {
  std::vector<UndoGuard> outages;
  outages.reserve(nodes.size());
  for (Node* node : nodes) outages.push_back(node->crash(kind));
  return outages;
}

std::vector<Node*> list_site_nodes(Simulation& simulation, Site site) {
  return simulation.deployment.list_nodes([site](const Node& node) { return node.get_site() == get_site_name(site); });
}

}  // namespace tidemark::simulation
