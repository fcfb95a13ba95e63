#include "simulation/disk_liveness_scenario.h"

#include "base/log.h"
#include "simulation/compaction_scenario.h"
#include "simulation/faults.h"
#include "simulation/restore_workflows.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kIsolationTimeout = 20s;
constexpr Duration kThroughputInterval = 5s;
// It outlasts the measurement.
constexpr Duration kHungReadDelay = 40s;

UndoGuard impair_disk(Simulation& simulation, Node& appliance, const std::string& fault) {
  MemoryFileSystem& disk = appliance.get_disk();
  // The probe file is outside the directories of the copies, so these faults leave the appliance fit.
  const std::string copies_prefix =
      fmt::format("{}/copies/{}-", Node::kDataDirectory, format_id(simulation.deployment.get_spec().id()));
  if (fault == "hung_copy_reads") disk.set_faults({.path_prefix = copies_prefix, .read_delay = kHungReadDelay});
  if (fault == "slow_copy_reads") disk.set_faults({.path_prefix = copies_prefix, .read_delay = 3s});
  if (fault == "overdue_copy_reads") disk.set_faults({.path_prefix = copies_prefix, .read_delay = 6s});
  if (fault == "hung_reads") disk.set_faults({.read_delay = kHungReadDelay});
  if (fault == "hung_writes") appliance.set_job_delays({.is_disk_hung = true});
  if (fault == "slow_writes") appliance.set_job_delays({.disk_bytes_per_second = 8 * kKibibyte});
  if (fault == "full_disk") disk.set_capacity(disk.get_used_bytes());
  return make_undo_guard([&simulation, &appliance] {
    appliance.set_job_delays(simulation.deployment.get_normal_job_delays());
    appliance.get_disk().set_faults({});
    appliance.get_disk().set_capacity(std::nullopt);
  });
}

Task<Json> read_recovery_status(Simulation& simulation) {
  return simulation.deployment.wait_for_status(Site::kRecovery,
                                               [](const Json& status) { return status.contains("write_count_total"); });
}

// Returns the writes that the recovery site commits in kThroughputInterval. Its latest point must advance.
Task<uint64_t> count_committed_writes(Simulation& simulation) {
  const Json before = co_await read_recovery_status(simulation);
  co_await simulation.sleep(kThroughputInterval);
  const Json after = co_await read_recovery_status(simulation);
  TIDEMARK_CHECK(after.at("latest_point") != before.at("latest_point"), "no new point: {}", after.dump());
  co_return after.at("write_count_total").get<uint64_t>() - before.at("write_count_total").get<uint64_t>();
}

}  // namespace

void configure_disk_liveness(Settings& settings, SeededRandom& random) {
  configure_compaction_debt(settings, random);
  settings.recovery_appliance_count = 3;
  settings.is_synchronous = true;
  settings.worker_count = 2;
  settings.mean_burst_interval = 100ms;
  settings.active_duration = 5min;
}

Task<> impair_disk_during_trimming(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(3s);
  if (simulation.random.draw_boolean(0.25)) co_await roll_back(simulation);
  simulation.workload->set_heavy(true);
  const uint64_t normal_write_count = co_await count_committed_writes(simulation);

  const std::string name = deployment.get_spec().streams(0).appliances(simulation.random.draw_boolean() ? 0 : 1);
  const auto fault =
      simulation.random.draw_choice<std::string>({"hung_copy_reads", "slow_copy_reads", "overdue_copy_reads",
                                                  "hung_reads", "hung_writes", "slow_writes", "full_disk"});
  spdlog::info("simulation_impairment appliance={} fault={}", name, fault);
  UndoGuard impairment = impair_disk(simulation, deployment.get_node(name), fault);
  co_await simulation.sleep(kIsolationTimeout);
  const uint64_t write_count = co_await count_committed_writes(simulation);
  const Json status = co_await read_recovery_status(simulation);
  TIDEMARK_CHECK(write_count >= normal_write_count / 4 && status.at("failover_ready") == true,
                 "write_count={} against normal_write_count={} with fault={} on appliance={}: {}", write_count,
                 normal_write_count, fault, name, status.dump());
  if (fault == "hung_reads") {
    TIDEMARK_CHECK(status.at("reasons").dump().contains(name + ": its disk has not completed a read"), "{}",
                   status.dump());
  }
  simulation.workload->set_heavy(false);
  // Its primaries keep their role, and would serve the failed-over volumes with the same delay.
  if (fault.ends_with("copy_reads")) {
    impairment.reset();
    co_await simulation.sleep(kHungReadDelay - kIsolationTimeout);
  }
  if (fault != "full_disk") co_return co_await fail_over_and_back(simulation);
  // The checks around a failover need test images, which a full disk revokes.
  impairment.reset();
  co_await simulation.sleep(2s);
  co_await fail_over_during_fault(simulation, [&] {
    const std::string primary = deployment.get_spec().streams(0).appliances(0);
    return impair_disk(simulation, deployment.get_node(primary), fault);
  });
}

}  // namespace tidemark::simulation
