#include "simulation/leadership_scenario.h"

#include "control/keys.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kSettlingTime = 15s;

struct Leader {
  std::string name;
  int64_t revision = 0;
};

Leader get_leader(Simulation& simulation, Site site) {
  const StoreEntry entry =
      simulation.deployment.get_etcd(site).read_prefix(kLeaderPrefix + simulation.settings.group_name).entries.at(0);
  pb::LeaderRecord record;
  TIDEMARK_CHECK(record.ParseFromString(entry.value), "key={} is malformed", entry.key);
  return {record.appliance(), entry.revision};
}

}  // namespace

void configure_split_site(Settings& settings, SeededRandom& random) {
  settings = {.source_appliance_count = random.draw_between(2, 3),
              .recovery_appliance_count = random.draw_between(2, 3)};
  set_host_count(settings, random, 2);
  settings.mean_burst_interval = 1s;
}

Task<> split_site(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  const Site site = simulation.random.draw_boolean() ? Site::kSource : Site::kRecovery;
  std::vector<Node*> peers = deployment.list_appliances(site);
  const Node* isolated_node = simulation.random.draw_element(peers);
  const std::string& isolated_name = isolated_node->get_name();
  std::erase(peers, isolated_node);
  if (site == Site::kSource && simulation.random.draw_boolean()) {
    std::ranges::copy(deployment.list_hosts(), std::back_inserter(peers));
  }
  std::vector<UndoGuard> partitions;
  partitions.reserve(peers.size());
  for (const Node* peer : peers) partitions.push_back(partition_network(simulation, isolated_name, peer->get_name()));
  co_await simulation.sleep(kSettlingTime);
  const Leader leader = get_leader(simulation, site);
  TIDEMARK_CHECK(peers.size() == 1 || leader.name != isolated_name, "the isolated appliance={} leads", isolated_name);
  co_await simulation.sleep(25s);
  TIDEMARK_CHECK(get_leader(simulation, site).revision == leader.revision,
                 "the leadership of appliance={} did not last", leader.name);
  const UndoGuard outage = deployment.get_node(leader.name).crash(CrashKind::kKill);
  co_await simulation.sleep(5s);
  TIDEMARK_CHECK(get_leader(simulation, site).name != leader.name, "the killed appliance={} leads", leader.name);
}

}  // namespace tidemark::simulation
