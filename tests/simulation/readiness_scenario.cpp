#include "simulation/readiness_scenario.h"

#include "base/log.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kDetectionTimeout = 15s;
constexpr int kReadinessSampleCount = 30;

UndoGuard start_fault(Simulation& simulation, const std::string& fault, Node& appliance) {
  if (fault == "etcd_partition") {
    return partition_network(simulation, appliance.get_name(),
                             simulation.deployment.get_etcd(Site::kRecovery).get_name());
  }
  if (fault == "hung_disk") {
    appliance.set_job_delays({.is_disk_hung = true});
  } else {
    appliance.get_disk().set_faults({.write_error_probability = 1});
  }
  return make_undo_guard([&simulation, &appliance] {
    appliance.set_job_delays(simulation.deployment.get_normal_job_delays());
    appliance.get_disk().set_faults({});
  });
}

}  // namespace

void configure_failover_readiness(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 2);
  settings.recovery_appliance_count = 2;
  settings.journal_copies = random.draw_between(1, 2);
  settings.is_synchronous = false;
}

Task<> check_failover_readiness(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  const auto activity = simulation.random.draw_choice<std::string>({"busy", "idle", "disconnected"});
  const auto fault = simulation.random.draw_choice<std::string>({"hung_disk", "failing_disk", "etcd_partition"});
  const bool affects_all = simulation.random.draw_boolean();
  spdlog::info("simulation_readiness activity={} fault={} affects_all={}", activity, fault, affects_all);
  std::vector<UndoGuard> faults;
  if (activity != "busy") co_await simulation.workload->pause();
  if (activity == "disconnected") faults.push_back(partition_network(simulation, "source", "recovery"));
  co_await simulation.sleep(3s);

  const std::string primary = deployment.get_spec().streams(0).appliances(0);
  for (Node* appliance : deployment.list_appliances(Site::kRecovery)) {
    if (affects_all || appliance->get_name() == primary) faults.push_back(start_fault(simulation, fault, *appliance));
  }
  const bool expects_ready = !affects_all && simulation.settings.journal_copies == 2;
  co_await simulation.sleep(kDetectionTimeout);
  // Like the command line, prefer the answer of a confirmed coordinator if there is one.
  const auto is_conclusive = [expects_ready](const Json& status) {
    return !expects_ready || !status.contains(kUnconfirmedCoordinatorField);
  };
  for (int index = 0; index < kReadinessSampleCount; ++index) {
    const Json status = co_await deployment.wait_for_status(Site::kRecovery, is_conclusive);
    TIDEMARK_CHECK(status.at("failover_ready") == expects_ready && status.at("health") != "ok",
                   "failover_ready={} and a reason are expected after fault={} with activity={}: {}", expects_ready,
                   fault, activity, status.dump());
    co_await simulation.sleep(170ms);
  }
  faults.clear();
  co_await deployment.wait_for_status(Site::kRecovery,
                                      [](const Json& status) { return status.at("failover_ready") == true; });
}

}  // namespace tidemark::simulation
