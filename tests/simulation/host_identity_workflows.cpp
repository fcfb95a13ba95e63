#include "simulation/host_identity_workflows.h"

#include "base/log.h"
#include "simulation/host_files.h"

namespace tidemark::simulation {
namespace {

const VolumeLayout& draw_protected_volume(Simulation& simulation) {
  return simulation.deployment.get_layout(simulation.random.draw_element(simulation.protected_volumes));
}

Task<> wait_for_reason(Simulation& simulation, std::string text) {
  co_await simulation.deployment.wait_for_status(
      Site::kSource, [&text](const Json& status) { return status.at("reasons").dump().contains(text); });
}

Task<> restart_host(Simulation& simulation, Node& host) {
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  (co_await host.stop_cleanly()).reset();
  // An appliance covers for a stopped host, so only a later write shows that its streams have a new epoch.
  co_await simulation.workload->disconnect();
  co_await simulation.workload->write_every_volume();
  simulation.workload->resume();
  co_await simulation.create_bookmark();
}

}  // namespace

std::unique_ptr<Node> copy_host(Simulation& simulation, Node& host, const std::string& name, bool is_exact) {
  auto config = std::get<SplitterConfig>(host.get_config());
  config.name = name;
  if (!is_exact) config.machine_id += "-clone";
  auto copy = std::make_unique<Node>(simulation.world, simulation.deployment.get_etcd(Site::kSource),
                                     NodeIdentity{name, Role::kSplitter}, std::move(config));
  copy->install_release(get_release());  // No upgrade includes it.
  copy->get_disk().restore_snapshot(Deployment::kVolumeDirectory,
                                    host.get_disk().take_snapshot(Deployment::kVolumeDirectory));
  return copy;
}

Task<> run_cloned_host(Simulation& simulation) {
  // The other group's operator could restore or add volumes on the clone.
  if (simulation.list_groups().size() > 1) co_return;
  const VolumeLayout& layout = draw_protected_volume(simulation);
  Node& host = simulation.deployment.get_node(layout.host);
  co_await simulation.create_bookmark();
  const bool is_exact = simulation.random.draw_boolean();
  std::unique_ptr<Node> clone = copy_host(simulation, host, host.get_name(), is_exact);
  // An exact and current clone that starts while the host is silent cannot be told from the host after a reboot.
  const bool has_faults = !simulation.settings.faults.empty();
  const bool is_outdated = (has_faults && is_exact) || simulation.random.draw_boolean();
  if (is_outdated) co_await restart_host(simulation, host);
  const bool is_suspended = (is_outdated || !is_exact) && simulation.random.draw_boolean();
  if (is_suspended) simulation.may_requests_stall = true;
  UndoGuard suspension = is_suspended ? host.suspend() : nullptr;
  spdlog::info("simulation_clone_started node={} is_outdated={} is_exact={}", host.get_name(), is_outdated, is_exact);
  TIDEMARK_PROBE("simulation_host_cloned");
  clone->start();
  co_await simulation.sleep_up_to(6s);
  suspension.reset();
  if (!has_faults) {
    co_await wait_for_reason(simulation, "two splitters");
    co_await simulation.create_bookmark();
  }
  co_await simulation.sleep_up_to(2s);
  spdlog::info("simulation_clone_stopped node={}", host.get_name());
  clone.reset();
  // A host that has restarted meanwhile may be the refused one, which the operator restarts.
  if (has_faults) co_await restart_host(simulation, host);
}

Task<> run_renamed_host(Simulation& simulation) {
  const VolumeLayout& layout = draw_protected_volume(simulation);
  Node& host = simulation.deployment.get_node(layout.host);
  co_await simulation.create_bookmark();
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  const UndoGuard outage = co_await host.stop_cleanly();
  const std::unique_ptr<Node> renamed = copy_host(simulation, host, host.get_name() + "-renamed");
  TIDEMARK_PROBE("simulation_host_renamed");
  renamed->start();
  co_await simulation.sleep_up_to(5s);
  const bool is_served = (co_await VolumeConnection::open(*renamed, layout.name, layout)).has_value();
  TIDEMARK_CHECK(!is_served && read_volume_state(renamed->get_disk(), layout).has_group(),
                 "node={} serves or has released volume={}", renamed->get_name(), layout.name);
}

}  // namespace tidemark::simulation
