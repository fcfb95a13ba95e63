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

pb::OrderingRecord read_ordering(Simulation& simulation) {
  const std::string key = kOrderingPrefix + simulation.settings.group_name;
  const StoreSnapshot snapshot = simulation.deployment.get_etcd(Site::kSource).read_prefix(key);
  pb::OrderingRecord ordering;
  TIDEMARK_CHECK(ordering.ParseFromString(snapshot.entries.at(0).value), "key={} is malformed", key);
  return ordering;
}

// Restarts the source appliances on an etcd in which `edit` has changed the ordering record, but not its revision.
void restart_with_ordering(Simulation& simulation, const std::function<void(pb::OrderingRecord&)>& edit) {
  const std::vector<UndoGuard> outages =
      crash_nodes(simulation.deployment.list_appliances(Site::kSource), CrashKind::kKill);
  pb::OrderingRecord ordering = read_ordering(simulation);
  edit(ordering);
  SimulatedEtcd& etcd = simulation.deployment.get_etcd(Site::kSource);
  StoreSnapshot snapshot = etcd.read_prefix("");
  std::ranges::find(snapshot.entries, kOrderingPrefix + simulation.settings.group_name, &StoreEntry::key)->value =
      ordering.SerializeAsString();
  etcd.restore_data(snapshot);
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
  outages.clear();
  // An operator may omit the command.
  if (simulation.random.draw_boolean()) co_return;
  co_await simulation.sleep_up_to(2s);
  const Json arguments = {{"site", "source"}};
  std::ignore = co_await simulation.deployment.execute(kSiteRecoveryOperation, arguments);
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
  co_await simulation.wait_until_healthy();
  co_await enter_sync_mode(simulation);
  restart_with_ordering(simulation, [](pb::OrderingRecord& ordering) {
    ordering.set_mode_revision(ordering.mode_revision() + 1);
    ordering.set_awaits_sessions(true);
  });
  co_await check_sync_mode(simulation);
}

void configure_lost_source_term(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 2);
  for (VolumeLayout& layout : settings.volumes) layout.is_initially_protected = true;
  settings.is_synchronous = false;
  settings.active_duration = 1min;
}

Task<> lose_source_term(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  const UndoGuard link_cut = partition_network(simulation, "source", "recovery");
  const uint64_t old_term = read_ordering(simulation).term();
  restart_with_ordering(simulation, [&](pb::OrderingRecord& ordering) { ordering.set_term(old_term + 10); });
  co_await simulation.sleep(10s);
  const uint64_t lost_term = read_ordering(simulation).term();
  restart_with_ordering(simulation, [&](pb::OrderingRecord& ordering) { ordering.set_term(old_term); });
  co_await simulation.sleep(10s);
  const uint64_t term = read_ordering(simulation).term();
  TIDEMARK_CHECK(term > lost_term, "term={} does not exceed the hosts' term={}", term, lost_term);
}

}  // namespace tidemark::simulation
