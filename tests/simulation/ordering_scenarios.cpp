#include "simulation/ordering_scenarios.h"

#include "protocol/host.pb.h"
#include "protocol/stream.pb.h"
#include "recovery/copy.pb.h"
#include "simulation/faults.h"
#include "simulation/restore_workflows.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

struct Succession {
  std::string deposed;
  std::string successor;
  std::vector<UndoGuard> partitions;
};

void configure_busy_hosts(Settings& settings, SeededRandom& random, size_t host_count) {
  set_host_count(settings, random, host_count);
  settings.buffer_bytes = 64 * kMebibyte;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = 24h;
  settings.wan_latency = 1ms;
  settings.worker_count = 4;
  settings.mean_burst_interval = 40ms;
}

Task<> start_heavy_load(Simulation& simulation) {
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  if (simulation.is_synchronous) co_await set_mode(simulation, true);
  simulation.workload->set_heavy(true);
}

// Cuts the coordinator off from etcd and from the other appliance, so that it keeps running without its leadership.
Task<Succession> depose_coordinator(Simulation& simulation) {
  const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, is_healthy);
  Succession succession{.deposed = status.at("sequencer")};
  succession.successor = succession.deposed == "source0" ? "source1" : "source0";
  for (const std::string& peer : {succession.successor, simulation.deployment.get_etcd(Site::kSource).get_name()}) {
    succession.partitions.push_back(partition_network(simulation, succession.deposed, peer));
  }
  co_return succession;
}

Task<> check_latest_points(Simulation& simulation) {
  for (int count = 0; count < 15; ++count) {
    co_await simulation.sleep(200ms);
    co_await simulation.checker.check_point("latest");
  }
}

// The link must have been down for long enough that no acknowledgement is still on its way.
Task<> check_nothing_is_acknowledged(Simulation& simulation, Duration duration) {
  const Tick initial_tick = simulation.workload->get_last_synchronous_tick();
  co_await simulation.sleep(duration);
  TIDEMARK_CHECK(simulation.workload->get_last_synchronous_tick() == initial_tick,
                 "a write was acknowledged in synchronous mode while the link was down");
}

Task<UndoGuard> cut_link_and_settle(Simulation& simulation) {
  UndoGuard partition = partition_network(simulation, "source", "recovery");
  co_await simulation.sleep(200ms);
  co_return partition;
}

// Unlike set_mode, it makes one attempt.
Task<> request_mode(Simulation& simulation, std::string mode) {
  std::ignore = co_await simulation.deployment.execute("group.set_mode", {{"mode", mode}, {"timeout", "1s"}});
}

Task<> send_rollback_attempt(Deployment& deployment, uint64_t operation_id) {
  std::ignore =
      co_await deployment.execute("rollback", {{"at", "latest"}, {"operation_id", std::to_string(operation_id)}});
}

// From the start of the overwriting until a failover has been committed.
Task<> repeat_rollback_attempts(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  while (deployment.get_spec().restore().phase() != pb::Restore::PHASE_OVERWRITE) co_await simulation.sleep(1ms);
  const uint64_t operation_id = deployment.get_coordinator_state().last_command().operation_id();
  TaskScope attempts;
  while (deployment.get_spec().generation() == 0) {
    attempts.spawn(send_rollback_attempt(deployment, operation_id));
    co_await simulation.sleep(500us);
  }
  co_await attempts.wait_until_empty();
}

}  // namespace

void configure_deposed_coordinator(Settings& settings, SeededRandom& random) {
  configure_busy_hosts(settings, random, 2);
  settings.source_appliance_count = 2;
  settings.is_synchronous = false;
}

Task<> return_host_past_deposed_coordinator(Simulation& simulation) {
  co_await start_heavy_load(simulation);
  UndoGuard outage = co_await simulation.deployment.get_node("host0").stop_cleanly();
  co_await simulation.create_bookmark();
  Succession succession = co_await depose_coordinator(simulation);
  // Only the deposed coordinator and host1 reach the recovery site, so nothing fences the stream of host0.
  succession.partitions.push_back(partition_network(simulation, "host0", succession.deposed));
  succession.partitions.push_back(partition_network(simulation, "host1", succession.successor));
  succession.partitions.push_back(partition_network(simulation, "recovery", succession.successor));
  outage.reset();
  co_await simulation.sleep(1s);
  co_await check_latest_points(simulation);
}

Task<> return_host_to_deposed_coordinator(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await start_heavy_load(simulation);
  const Succession succession = co_await depose_coordinator(simulation);
  const std::string& successor = succession.successor;
  UndoGuard partition = partition_network(simulation, "host0", succession.deposed);
  const UndoGuard other_partition = partition_network(simulation, "host1", succession.deposed);
  // The deposed coordinator must not receive the operator's requests.
  UndoGuard suspension = deployment.get_node(succession.deposed).suspend();
  // The successor takes over meanwhile. Hosts accept the deposed coordinator only for about 3 s.
  co_await simulation.sleep(1s);

  std::optional<CallDelay> grants;
  if (simulation.random.draw_boolean()) {
    co_await set_mode(simulation, true);
  } else {
    Node& host = deployment.get_node("host0");
    UndoGuard outage = simulation.random.draw_boolean() ? host.crash(CrashKind::kKill) : co_await host.stop_cleanly();
    grants.emplace(deployment.get_calls(), CallPattern{get_method_id<pb::RequestGrant>(), "host0", successor});
    outage.reset();
    while (grants->get_held_count() == 0) co_await simulation.sleep(1ms);
    // The new epoch may or may not be open when the first grant arrives.
    co_await simulation.sleep_up_to(100ms);
  }
  const UndoGuard link_outage = simulation.is_synchronous ? co_await cut_link_and_settle(simulation) : nullptr;
  suspension.reset();
  partition.reset();
  const UndoGuard successor_outage = deployment.get_node(successor).crash(CrashKind::kKill);
  co_await (simulation.is_synchronous ? check_nothing_is_acknowledged(simulation, 3s)
                                      : check_latest_points(simulation));
}

void configure_late_batch(Settings& settings, SeededRandom& random) {
  configure_busy_hosts(settings, random, settings.host_count);
  settings.is_synchronous = false;
}

Task<> deliver_late_batch(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await start_heavy_load(simulation);
  std::optional<CallDelay> batches;
  batches.emplace(deployment.get_calls(), CallPattern{get_method_id<pb::AppendBatch>(), "source", "recovery"});
  co_await simulation.sleep(200ms);
  {
    const CallDelay openings(deployment.get_calls(), {get_method_id<pb::OpenEpoch>(), "source", "recovery"});
    UndoGuard outage = deployment.get_node("host0").crash(CrashKind::kPowerLoss);
    // No later write may hide a block that the comparison has missed.
    co_await simulation.workload->disconnect();
    outage.reset();
    co_await simulation.sleep_up_to(1500ms);
    batches.reset();
    co_await simulation.sleep(100ms);
  }
}

void configure_synchronous_restart(Settings& settings, SeededRandom& random) {
  configure_busy_hosts(settings, random, settings.host_count);
  settings.is_synchronous = true;
}

Task<> restart_synchronous_host(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  Node& host = simulation.deployment.get_node("host0");
  co_await start_heavy_load(simulation);
  UndoGuard outage = random.draw_boolean(0.3)
                         ? co_await host.stop_cleanly()
                         : host.crash(random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss}));
  const UndoGuard link_outage = co_await cut_link_and_settle(simulation);
  const UndoGuard partition = random.draw_boolean() ? partition_network(simulation, "host0", "*") : nullptr;
  outage.reset();
  co_await check_nothing_is_acknowledged(simulation, 6s);
}

void configure_lost_fence(Settings& settings, SeededRandom& random) {
  configure_synchronous_restart(settings, random);
  settings.recovery_appliance_count = settings.journal_copies = 2;
}

Task<> lose_primary_after_fence(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await start_heavy_load(simulation);
  TaskScope failover;
  failover.spawn(fail_over_and_back(simulation));
  while (deployment.get_spec().generation() == 0)
    co_await deployment.get_etcd(Site::kRecovery).wait_for_change(kGroupPrefix);
  {
    // The hosts do not learn of the failover, and the backups do not learn of the fence.
    const CallDelay specifications(deployment.get_calls(),
                                   {get_method_id<pb::ExchangeGroupState>(), "*", "*", CallPhase::kReply});
    std::optional<CallDelay> replication;
    replication.emplace(deployment.get_calls(), CallPattern{get_method_id<pb::Replicate>()});
    co_await simulation.sleep(100ms);
    const CallDelay fences(deployment.get_calls(), {get_method_id<pb::OpenEpoch>(), "recovery"});
    const std::vector<Node*> appliances = deployment.list_appliances(Site::kRecovery);
    const UndoGuard outage = simulation.random.draw_element(appliances)->crash(CrashKind::kPowerLoss);
    replication.reset();
    co_await simulation.sleep(3s);
  }
  co_await failover.wait_until_empty();
}

Task<> delay_backups_after_failover(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  SimulatedEtcd& etcd = deployment.get_etcd(Site::kRecovery);
  co_await start_heavy_load(simulation);
  TaskScope failover;
  failover.spawn(fail_over_and_back(simulation));
  while (deployment.get_spec().serving_site() != pb::SERVING_SITE_RECOVERY) co_await etcd.wait_for_change(kGroupPrefix);
  {
    const CallDelay replication(deployment.get_calls(), {get_method_id<pb::Replicate>()});
    co_await simulation.sleep(20ms);
    // The primaries can neither hear from their backups nor remove them.
    etcd.set_quorum(false);
    co_await simulation.sleep(10s);
    etcd.set_quorum(true);
  }
  co_await failover.wait_until_empty();
}

void configure_final_point(Settings& settings, SeededRandom& random) {
  configure_busy_hosts(settings, random, 3);
  settings.is_synchronous = true;
  // The workers do not wait long for the hosts that cannot acknowledge.
  settings.worker_count = 8;
}

Task<> fail_over_during_mode_change(Simulation& simulation, ModeChangeStep step) {
  Deployment& deployment = simulation.deployment;
  co_await start_heavy_load(simulation);
  // The latest point stays behind the writes of the other hosts.
  std::list<CallDelay> delays;
  delays.emplace_back(deployment.get_calls(), CallPattern{get_method_id<pb::AppendBatch>(), "host2"});
  co_await simulation.sleep(1s);
  simulation.workload->set_synchronous(false);
  simulation.is_synchronous = false;

  TaskScope scope;
  if (step == ModeChangeStep::kLeaving || step == ModeChangeStep::kCancelled) {
    delays.emplace_back(deployment.get_calls(),
                        CallPattern{get_method_id<pb::SyncHost>(), "host1", "*", CallPhase::kReply});
    scope.spawn(request_mode(simulation, "async"));
    co_await simulation.sleep(2s);
    if (step == ModeChangeStep::kCancelled) scope.spawn(request_mode(simulation, "sync"));
  } else if (step == ModeChangeStep::kRestarted) {
    const CallDelay openings(deployment.get_calls(), {get_method_id<pb::OpenEpoch>(), "host1"});
    deployment.get_node("host1").crash(CrashKind::kKill).reset();
    co_await set_mode(simulation, false);
  } else {
    co_await set_mode(simulation, false);
    scope.spawn(request_mode(simulation, "sync"));
  }
  co_await simulation.sleep(3s);

  const uint32_t generation = deployment.get_spec().generation();
  scope.spawn(fail_over_and_back(simulation));
  // A planned failover waits for the delayed host.
  for (int count = 0; count < 20 && deployment.get_spec().generation() == generation; ++count) {
    co_await simulation.sleep(kRetryInterval);
  }
  co_await simulation.sleep(kRetryInterval);
  delays.clear();
  co_await scope.wait_until_empty();
}

Task<> fail_over_during_stalled_rollback(Simulation& simulation) {
  co_await start_heavy_load(simulation);
  const Gsn point = co_await simulation.create_bookmark();
  const OpenImage target = (co_await simulation.checker.open_image(format_gsn(point))).value();
  co_await simulation.workload->write_every_volume();
  co_await simulation.create_bookmark();
  std::optional<CallDelay> batches;
  batches.emplace(simulation.deployment.get_calls(), CallPattern{get_method_id<pb::AppendBatch>(), "host2"});
  co_await simulation.sleep(1s);
  // This releases the writes that wait on host2, so that its clients can disconnect.
  co_await set_mode(simulation, false);
  co_await fail_over_during_rollback(simulation, target, [&batches] { batches.reset(); });
}

Task<> fail_over_during_rollback_attempts(Simulation& simulation) {
  TaskScope scope;
  scope.spawn(repeat_rollback_attempts(simulation));
  co_await fail_over_during_stalled_rollback(simulation);
  co_await scope.wait_until_empty();
}

}  // namespace tidemark::simulation
