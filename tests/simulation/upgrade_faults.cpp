#include "simulation/upgrade_faults.h"

#include "base/log.h"
#include "next_release/next_release.h"

namespace tidemark::simulation {
namespace {

Task<> restart_with_release(Simulation& simulation, Node& node, const Release& release) {
  if (&node.get_installed_release() == &release) co_return;
  // A new host learns the cluster version from its first connection.
  while (!node.can_install_release(release)) co_await simulation.sleep(kRetryInterval);
  spdlog::info("simulation_install node={} release={}", node.get_name(), release.name);
  node.install_release(release);
  if (node.is_host()) simulation.may_requests_fail = simulation.may_requests_stall = true;
  const UndoGuard outage =
      simulation.random.draw_boolean(0.3) ? node.crash(CrashKind::kKill) : co_await node.stop_cleanly();
  co_await simulation.sleep_up_to(300ms);
}

Task<> upgrade_all_nodes(Simulation& simulation) {
  std::vector<Node*> nodes = simulation.deployment.list_nodes();
  for (Node* node : nodes) node->may_downgrade = false;
  while (!nodes.empty()) {
    std::swap(nodes.back(), simulation.random.draw_element(nodes));
    co_await restart_with_release(simulation, *nodes.back(), get_release());
    nodes.pop_back();
    co_await simulation.sleep_up_to(300ms);
  }
  for (int attempt = 0; attempt < 5; ++attempt) {
    if (co_await simulation.deployment.execute("upgrade.finalize")) co_return;
    co_await simulation.sleep_up_to(1s);
  }
}

}  // namespace

Task<> change_releases(Simulation& simulation) {
  std::vector<Node*> nodes = simulation.deployment.list_nodes();
  Node& node = *simulation.random.draw_element(nodes);
  if (!node.may_downgrade) co_return;
  if (simulation.random.draw_boolean(0.4)) co_return co_await upgrade_all_nodes(simulation);
  const bool is_upgraded = &node.get_installed_release() == &get_release();
  co_await restart_with_release(simulation, node, is_upgraded ? get_shipped_release() : get_release());
}

Task<> wait_for_common_version(Simulation& simulation) {
  while (true) {
    std::set<uint16_t> versions;
    for (const Node* node : simulation.deployment.list_nodes(&Node::is_running)) {
      versions.insert(node->get_storage_version());
      TIDEMARK_CHECK(
          !node->may_downgrade || node->get_storage_version() <= get_shipped_release().maximum_cluster_version,
          "node={} has cluster_version={} without a finalization", node->get_name(), node->get_storage_version());
    }
    if (versions.size() <= 1) co_return;
    co_await simulation.sleep(kRetryInterval);
  }
}

}  // namespace tidemark::simulation
