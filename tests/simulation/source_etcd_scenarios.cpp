#include "simulation/source_etcd_scenarios.h"

#include "base/log.h"
#include "protocol/host.pb.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"
#include "source/source.pb.h"

namespace tidemark::simulation {
namespace {

// The mirror reloads within 2 s, and an exchange times out after 3 s.
constexpr Duration kMirrorReloadDelay = 2500ms;

// Returns once both sites have recorded MODE_SYNC. It leaves the workload paused.
Task<> enter_sync_mode(Simulation& simulation) {
  simulation.may_requests_stall = true;
  co_await simulation.workload->pause();
  co_await set_mode(simulation, true);
  while (simulation.deployment.get_spec().settings().initial_mode() != pb::MODE_SYNC)
    co_await simulation.sleep(kRetryInterval);
  co_await simulation.sleep(2s);
}

Task<> check_sync_mode(Simulation& simulation) {
  co_await simulation.sleep(15s);
  const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, [](const Json&) { return true; });
  TIDEMARK_CHECK(status.at("mode") == "sync", "mode={} after the restore of etcd", status.at("mode").dump());
  simulation.workload->resume();
  co_await simulation.workload->write_every_volume();
}

}  // namespace

Task<> restore_source_etcd(Simulation& simulation) {
  SimulatedEtcd& etcd = simulation.deployment.get_etcd(Site::kSource);
  const StoreSnapshot backup = etcd.read_prefix("");
  co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({2s, 20s}));
  simulation.may_requests_stall = true;
  for (Simulation* group : simulation.list_groups()) group->has_lost_etcd = true;
  std::vector<UndoGuard> outages;
  if (simulation.random.draw_boolean())
    outages = crash_nodes(simulation.deployment.list_appliances(Site::kSource), CrashKind::kKill);
  spdlog::info("simulation_etcd_restored site=source revision={}", backup.revision);
  etcd.restore_data(backup);
}

void configure_restored_mode(Settings& settings, SeededRandom& random) {
  // The only host is the sequencer, so a new coordinator leaves the ordering record unchanged.
  set_host_count(settings, random, 1);
  settings.is_synchronous = false;
  settings.active_duration = 1min;
}

Task<> restore_etcd_during_exchange(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  SimulatedEtcd& etcd = deployment.get_etcd(Site::kSource);
  co_await simulation.wait_until_healthy();
  const StoreSnapshot backup = etcd.read_prefix("");
  co_await enter_sync_mode(simulation);
  {
    // Otherwise the host would repair the mode first.
    const CallDelay attachments(deployment.get_calls(), {.method_id = get_method_id<pb::AttachHost>()});
    {
      const CallDelay replies(deployment.get_calls(),
                              {.method_id = get_method_id<pb::ExchangeGroupState>(), .phase = CallPhase::kReply});
      while (replies.get_held_count() == 0) co_await simulation.sleep(1ms);
      etcd.restore_data(backup);
      co_await simulation.sleep(kMirrorReloadDelay);
    }
    co_await simulation.sleep(1s);
  }
  co_await check_sync_mode(simulation);
}

Task<> reuse_assignment_version(Simulation& simulation) {
  SimulatedEtcd& etcd = simulation.deployment.get_etcd(Site::kSource);
  co_await simulation.wait_until_healthy();
  co_await enter_sync_mode(simulation);
  {
    const std::vector<UndoGuard> outages =
        crash_nodes(simulation.deployment.list_appliances(Site::kSource), CrashKind::kKill);
    StoreSnapshot repaired = etcd.read_prefix("");
    StoreEntry& entry =
        *std::ranges::find(repaired.entries, kOrderingPrefix + simulation.settings.group_name, &StoreEntry::key);
    pb::OrderingRecord ordering;
    TIDEMARK_CHECK(ordering.ParseFromString(entry.value), "key={} is malformed", entry.key);
    ordering.set_mode_revision(ordering.mode_revision() + 1);
    ordering.set_awaits_sessions(true);
    entry.value = ordering.SerializeAsString();
    etcd.restore_data(repaired);
  }
  co_await check_sync_mode(simulation);
}

}  // namespace tidemark::simulation
