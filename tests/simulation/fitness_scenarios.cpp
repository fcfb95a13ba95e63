#include "simulation/fitness_scenarios.h"

#include "base/log.h"
#include "control/copy_sets.h"
#include "protocol/host.pb.h"
#include "protocol/stream.pb.h"
#include "recovery/copy.pb.h"
#include "simulation/faults.h"
#include "simulation/restore_workflows.h"

namespace tidemark::simulation {
namespace {

bool has_all_copies(const Json& status) {
  return status.at("failover_ready") == true && status.at("degraded") == false;
}

Task<> wait_for_all_copies(Simulation& simulation, Duration timeout) {
  const Duration start_time = simulation.world.scheduler.get_time();
  const Json status = co_await simulation.deployment.wait_for_status(Site::kRecovery, [&](const Json& current) {
    return has_all_copies(current) || simulation.world.scheduler.get_time() > start_time + timeout;
  });
  TIDEMARK_CHECK(has_all_copies(status), "after timeout_ms={}: {}", timeout / 1ms, status.dump());
}

bool is_in_placement(Simulation& simulation, const std::string& appliance) {
  return std::ranges::any_of(simulation.deployment.get_spec().streams(), [&](const pb::StreamSpec& stream) {
    return contains_name(stream.appliances(), appliance);
  });
}

std::string get_etcd_name(Simulation& simulation) { return simulation.deployment.get_etcd(Site::kRecovery).get_name(); }

Task<> set_draining(Simulation& simulation, std::string appliance, bool is_draining) {
  co_await simulation.deployment.execute_until_success(
      "appliance.drain", {{"appliance", appliance}, {"site", "recovery"}, {"undo", is_draining ? "false" : "true"}});
}

UndoGuard impair_appliance(Simulation& simulation, Node& appliance, const std::string& fault) {
  spdlog::info("simulation_impairment appliance={} fault={}", appliance.get_name(), fault);
  if (fault == "etcd_partition") return partition_network(simulation, appliance.get_name(), get_etcd_name(simulation));
  if (fault == "hung_disk") appliance.set_job_delays({.is_disk_hung = true});
  if (fault == "slow_disk") appliance.set_job_delays({.disk_bytes_per_second = 8 * kKibibyte});
  if (fault == "failing_disk") appliance.get_disk().set_faults({.write_error_probability = 1});
  if (fault == "full_disk") appliance.get_disk().set_capacity(appliance.get_disk().get_used_bytes() + 64 * kKibibyte);
  return make_undo_guard([&simulation, &appliance] {
    appliance.set_job_delays(simulation.deployment.get_normal_job_delays());
    appliance.get_disk().set_faults({});
    appliance.get_disk().set_capacity(std::nullopt);
  });
}

Task<> expect_failover_error(Simulation& simulation, Duration delay) {
  co_await simulation.sleep(delay);
  const Result<Json> result = co_await simulation.deployment.execute("failover");
  TIDEMARK_CHECK(!result, "the failover has succeeded with {}", result->dump());
}

}  // namespace

void configure_fitness(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 3);
  settings.recovery_appliance_count = 3;
  settings.journal_copies = 2;
  settings.is_synchronous = false;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = 24h;
  settings.worker_count = 2;
  settings.maximum_burst_length = 2;
  settings.mean_burst_interval = 200ms;
  settings.active_duration = 5min;
}

void configure_two_source_appliances(Settings& settings, SeededRandom& random) {
  configure_fitness(settings, random);
  settings.source_appliance_count = 2;
}

void configure_two_spare_appliances(Settings& settings, SeededRandom& random) {
  configure_fitness(settings, random);
  set_host_count(settings, random, 1);
  settings.recovery_appliance_count = 4;
}

Task<> cut_appliance_pair(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const std::string coordinator =
      (co_await deployment.wait_for_status(Site::kRecovery, is_healthy)).at("recovery_coordinator");
  std::vector<Node*> peers = deployment.list_appliances(Site::kRecovery);
  std::erase(peers, &deployment.get_node(coordinator));
  const UndoGuard cut = partition_network(simulation, coordinator, simulation.random.draw_element(peers)->get_name());
  co_await simulation.sleep(20s);
  const Json status = co_await deployment.wait_for_status(Site::kRecovery, [](const Json&) { return true; });
  TIDEMARK_CHECK(status.at("failover_ready") == true && status.at("health") != "ok", "{}", status.dump());
  co_await wait_for_all_copies(simulation, 80s);
}

Task<> cut_link_of_source_coordinator(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const std::string coordinator = (co_await deployment.wait_for_status(Site::kRecovery, is_healthy)).at("sequencer");
  const std::string other_name = coordinator == "source0" ? "source1" : "source0";
  if (simulation.random.draw_boolean()) {
    co_await deployment.execute_until_success("appliance.drain", {{"appliance", other_name}, {"site", "source"}});
  }
  const UndoGuard cut = partition_network(simulation, coordinator, "recovery");
  co_await simulation.sleep(25s);
  const auto read_leader_revision = [&] {
    return deployment.get_etcd(Site::kSource).read_prefix(kLeaderPrefix).entries.front().revision;
  };
  const int64_t leader_revision = read_leader_revision();
  co_await simulation.sleep(10s);
  TIDEMARK_CHECK(read_leader_revision() == leader_revision, "the coordinator has changed again");
  const Json status = co_await deployment.wait_for_status(Site::kRecovery, [](const Json&) { return true; });
  TIDEMARK_CHECK(status.at("sequencer") == other_name, "{}", status.dump());
}

Task<> cut_incoming_link(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  const std::string name = simulation.deployment.get_spec().streams(0).appliances(0);
  std::list<CallDelay> delays;
  for (const MethodId method_id :
       {get_method_id<pb::AppendBatch>(), get_method_id<pb::OpenEpoch>(), get_method_id<pb::Ping>(),
        get_method_id<pb::GetSiteDirectory>(), get_method_id<pb::ExchangeGroupState>()}) {
    delays.emplace_back(simulation.deployment.get_calls(), CallPattern{method_id, "source", name});
  }
  co_await simulation.sleep(30s);
  const Json status = co_await simulation.deployment.wait_for_status(Site::kRecovery, [](const Json&) { return true; });
  TIDEMARK_CHECK(is_healthy(status) && status.at("reasons").dump().contains("copy on " + name), "{}", status.dump());
}

Task<> impair_copy_holder(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  const std::string name =
      simulation.deployment.get_spec().streams(0).appliances(simulation.random.draw_boolean() ? 0 : 1);
  const auto fault =
      simulation.random.draw_choice<std::string>({"etcd_partition", "hung_disk", "failing_disk", "slow_disk"});
  const UndoGuard impairment = impair_appliance(simulation, simulation.deployment.get_node(name), fault);
  co_await simulation.sleep(20s);
  co_await wait_for_all_copies(simulation, 100s);
  TIDEMARK_CHECK(!is_in_placement(simulation, name), "appliance={} keeps copies with fault={}", name, fault);
  co_await simulation.sleep(12s);
  TIDEMARK_CHECK(!is_in_placement(simulation, name), "a copy has returned to appliance={} with fault={}", name, fault);
  simulation.workload->set_heavy(false);
}

Task<> drain_beside_unusable_disk(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  for (const char* spare : {"recovery2", "recovery3"}) co_await set_draining(simulation, spare, true);
  co_await simulation.sleep(5s);
  co_await wait_for_all_copies(simulation, 30s);
  co_await simulation.sleep(15s);  // The spare appliances delete their copies.
  const auto fault = simulation.random.draw_choice<std::string>({"failing_disk", "full_disk"});
  const UndoGuard impairment = impair_appliance(simulation, simulation.deployment.get_node("recovery2"), fault);
  co_await simulation.sleep(10s);
  for (const char* spare : {"recovery3", "recovery2"}) co_await set_draining(simulation, spare, false);
  co_await set_draining(simulation, "recovery1", true);
  co_await simulation.sleep(5s);
  TIDEMARK_CHECK(!is_in_placement(simulation, "recovery1") && !is_in_placement(simulation, "recovery2"),
                 "with fault={}: {}", fault, simulation.deployment.get_spec().ShortDebugString());
  co_await wait_for_all_copies(simulation, 30s);
}

Task<> return_with_full_disk(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  const pb::StreamSpec stream = deployment.get_spec().streams(0);
  Node& appliance = deployment.get_node(stream.appliances(1));
  std::list<CallDelay> rebuild_delays;
  for (const Node* spare : deployment.list_appliances(Site::kRecovery)) {
    if (is_in_placement(simulation, spare->get_name())) continue;
    rebuild_delays.emplace_back(deployment.get_calls(),
                                CallPattern{get_method_id<pb::Replicate>(), "*", spare->get_name()});
  }
  UndoGuard outage = appliance.crash(CrashKind::kPowerLoss);
  const UndoGuard impairment = impair_appliance(simulation, appliance, "full_disk");
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(10s);
  simulation.workload->set_heavy(false);
  while (is_in_placement(simulation, appliance.get_name())) co_await simulation.sleep(1s);
  outage.reset();
  co_await simulation.sleep(10s);
  TIDEMARK_CHECK(!is_in_placement(simulation, appliance.get_name()),
                 "a copy has returned to the full disk of appliance={}", appliance.get_name());
  rebuild_delays.clear();
  co_await wait_for_all_copies(simulation, 30s);
}

Task<> pause_backup_after_isolation(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const std::string coordinator =
      (co_await deployment.wait_for_status(Site::kRecovery, is_healthy)).at("recovery_coordinator");
  const pb::StreamSpec stream = deployment.get_spec().streams(0);
  const std::string& paused_name = stream.appliances(stream.appliances(1) == coordinator ? 0 : 1);
  // No other appliance takes the leadership, because none reaches etcd.
  UndoGuard etcd_outage = partition_network(simulation, "*", get_etcd_name(simulation));
  UndoGuard isolation = partition_network(simulation, coordinator, "recovery");
  co_await simulation.sleep(33s);
  const UndoGuard pause = deployment.get_node(paused_name).suspend();
  isolation.reset();
  co_await simulation.sleep(2s);
  etcd_outage.reset();
  co_await simulation.sleep(15s);
  TIDEMARK_CHECK(is_in_placement(simulation, paused_name), "appliance={} was replaced after a pause of 17 s",
                 paused_name);
}

Task<> fail_over_without_grants(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  TaskScope failover;
  failover.spawn(fail_over_and_back(simulation));
  // A planned failover needs grants until then.
  while (deployment.get_spec().generation() == 0) co_await simulation.sleep(100us);
  {
    const CallDelay grants(deployment.get_calls(), {get_method_id<pb::RequestGrant>(), "recovery"});
    while (deployment.get_spec().serving_site() != pb::SERVING_SITE_RECOVERY) co_await simulation.sleep(10ms);
    // This one is still waiting when the operator repeats the first command, which can begin another generation.
    TaskScope late_command;
    late_command.spawn(expect_failover_error(simulation, 5s));
    co_await expect_failover_error(simulation, 0s);
    co_await late_command.wait_until_empty();
  }
  co_await failover.wait_until_empty();
}

}  // namespace tidemark::simulation
