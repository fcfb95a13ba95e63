#include "simulation/replacement_scenarios.h"

#include "protocol/host.pb.h"
#include "simulation/faults.h"
#include "simulation/old_volume_workflow.h"
#include "simulation/restore_workflows.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {

void configure_replaced_etcd(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 2);
  // The last volume is the only one of host1.
  std::erase_if(settings.volumes, [](const VolumeLayout& layout) { return layout.name == "host1-vol1"; });
  settings.volumes.back().is_initially_protected = true;
  settings.is_synchronous = true;
  settings.workflows = {"remove_volume"};
}

Task<> replace_source_etcd(Simulation& simulation) {
  constexpr int kUnrelatedCommitCount = 200;
  co_await simulation.wait_until_healthy();
  SimulatedEtcd& etcd = simulation.deployment.get_etcd(Site::kSource);
  co_await simulation.create_bookmark();
  const UndoGuard partition = partition_network(simulation, "host1", "*");
  etcd.erase_data();
  for (int count = simulation.random.draw_choice({0, 1, 2, kUnrelatedCommitCount}); count > 0; --count) {
    etcd.commit({.writes = {{"unrelated", "value"}}}).value();
  }
  const std::string& volume = simulation.settings.volumes.back().name;
  simulation.protected_volumes.erase(volume);
  simulation.add_protected_volumes({}, {});
  co_await simulation.deployment.execute_until_success("volume.remove", {{"volume", volume}});
  co_await simulation.wait_until_healthy();
}

void configure_stale_release(Settings& settings, SeededRandom& random) {
  configure_replaced_etcd(settings, random);
  settings.source_appliance_count = 2;
}

Task<> restart_host_at_stale_appliance(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.back();
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_fail = true;
  co_await simulation.wait_until_healthy();
  co_await run_workflow(simulation, "remove_volume");
  co_await simulation.sleep(2s);
  const UndoGuard etcd_partition = partition_network(simulation, "source0", "source-etcd");
  co_await run_workflow(simulation, "add_volume");
  co_await simulation.workload->pause();
  const UndoGuard host_partition = partition_network(simulation, layout.host, "source1");
  host.crash(CrashKind::kKill).reset();
  co_await simulation.sleep(10s);
  const auto connection = (co_await VolumeConnection::open(host, layout.name, layout)).value();
  // The write stays pending in the history.
  std::ignore = simulation.get_history().begin_write(layout.name, {0, 1}, kZerosId);
  const Status written = co_await run_with_timeout(simulation.deployment.get_runtime(), 2s,
                                                   connection->write_cells({0, 1}, kZerosId, true));
  TIDEMARK_CHECK(!written, "host={} acknowledges a synchronous write without its coordinator", layout.host);
}

Task<> fail_over_after_etcd_loss(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = true;
  co_await simulation.wait_until_healthy();
  co_await set_mode(simulation, true);
  simulation.workload->set_heavy(true);
  TaskScope failover;
  {
    // Every stream but those of host2 begins a session of a new revision.
    const CallDelay attachments(deployment.get_calls(), {get_method_id<pb::AttachHost>(), "host2"});
    deployment.get_etcd(Site::kSource).erase_data();
    co_await simulation.sleep(5s);
    failover.spawn(fail_over_and_back(simulation));
    // A planned failover waits for the delayed host.
    for (int count = 0; count < 20 && deployment.get_spec().generation() == 0; ++count) {
      co_await simulation.sleep(kRetryInterval);
    }
    co_await simulation.sleep(kRetryInterval);
  }
  co_await failover.wait_until_empty();
}

Task<> lose_etcd_before_mode_is_recorded(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  co_await set_mode(simulation, false);
  co_await simulation.sleep(2s);
  deployment.get_etcd(Site::kRecovery).set_quorum(false);
  co_await set_mode(simulation, true);
  deployment.get_etcd(Site::kSource).erase_data();
  co_await simulation.sleep(5s);
  deployment.get_etcd(Site::kRecovery).set_quorum(true);
  co_await simulation.wait_until_healthy();
  const Json status = co_await deployment.wait_for_status(
      Site::kSource, [](const Json& candidate) { return candidate.at("mode") != "sync_pending"; });
  TIDEMARK_CHECK(status.at("mode") == "sync", "the group has left synchronous mode: {}", status.dump());
}

Task<> lose_terms(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  for (uint64_t count = simulation.random.draw_below(3); count > 0; --count) {
    co_await simulation.create_bookmark();
    crash_nodes(deployment.list_appliances(Site::kSource), CrashKind::kKill).clear();
  }
  const Gsn old_point = co_await simulation.create_bookmark();
  {
    // Without reports of the copies, the recovery coordinator cannot tell the source site the highest term.
    const CallDelay reports(deployment.get_calls(), {get_method_id<pb::WatchCopies>()});
    deployment.get_etcd(Site::kSource).erase_data();
    crash_nodes(deployment.list_nodes(), CrashKind::kKill).clear();
    co_await simulation.sleep(simulation.random.draw_duration(2s, 8s));
  }
  const Gsn new_point = co_await simulation.create_bookmark();
  TIDEMARK_CHECK(new_point > old_point, "new_point={} does not follow old_point={}", new_point, old_point);
}

Task<> fail_volume_acceptance(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = simulation.deployment.get_node(layout.host);
  MemoryFileSystem& disk = host.get_disk();
  co_await simulation.wait_until_healthy();
  const bool is_restored = co_await restore_old_volume(simulation);
  TIDEMARK_CHECK(is_restored, "host={} did not stop cleanly", layout.host);
  co_await simulation.sleep(3s);

  // An attempt stores the state twice, and either may fail.
  disk.set_faults({.sync_error_probability = 0.5, .path_prefix = path + ".tidemark"});
  const Json arguments = {{"volume", layout.name}, {"keep", "recovery"}};
  while (!co_await simulation.deployment.execute("volume.accept", arguments)) {
    const bool is_served = (co_await VolumeConnection::open(host, layout.name, layout)).has_value();
    TIDEMARK_CHECK(!is_served, "volume={} is served although its acceptance failed", layout.name);
    co_await simulation.sleep(kRetryInterval);
  }
  disk.set_faults({});
  simulation.overwritten_volumes.clear();
}

}  // namespace tidemark::simulation
