#include "simulation/leadership_scenario.h"

#include "control/rebalancing.h"
#include "control/sequencer_load.pb.h"
#include "control/store/control_mirror.h"
#include "control/store/keys.h"
#include "simulation/faults.h"
#include "simulation/random_schedule.h"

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

// The simulated load is far too low for the balancer, so this publishes a higher one.
Task<> concentrate_groups(Simulation& simulation, Site site) {
  Deployment& deployment = simulation.deployment;
  pb::SequencerLoad load;
  load.set_gsns_per_second(100'000);
  for (const Simulation* group : simulation.list_groups()) {
    const auto status = deployment.get_etcd(site).commit(
        {.writes = {make_put(kSequencerLoadPrefix + group->settings.group_name, load)}});
    TIDEMARK_CHECK(status.has_value(), "the load of group={} was not stored", group->settings.group_name);
  }
  std::vector<Node*> drained_nodes = deployment.list_appliances(site);
  drained_nodes.pop_back();
  for (const char* undo : {"false", "true"}) {
    for (const Node* node : drained_nodes) {
      const Json arguments = {{"appliance", node->get_name()}, {"site", get_site_name(site)}, {"undo", undo}};
      co_await deployment.execute_until_success("appliance.drain", arguments);
    }
    co_await simulation.sleep(1s);
  }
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

Task<> run_unbalanced_schedule(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  if (simulation.settings.injects_faults)
    co_await concentrate_groups(simulation, simulation.random.draw_choice({Site::kSource, Site::kRecovery}));
  // The other appliances take groups again 30 s after their drain.
  co_await simulation.sleep(simulation.random.draw_duration(24s, 33s));
  co_await run_random_schedule(simulation);
}

}  // namespace tidemark::simulation
