#include "simulation/delay_scenarios.h"

#include "control/site.pb.h"
#include "protocol/host.pb.h"
#include "protocol/stream.pb.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kDelayPollInterval = 20ms;

Task<> check_latest_point_ascends(Simulation& simulation) {
  Gsn previous;
  while (true) {
    const Result<Json> status = co_await simulation.deployment.get_status(Site::kRecovery);
    if (status && !status->at("latest_point").is_null()) {
      const Gsn latest = get_point(status->at("latest_point"));
      TIDEMARK_CHECK(latest >= previous, "latest_point={} follows latest_point={}", latest, previous);
      previous = latest;
    }
    co_await simulation.sleep(kDelayPollInterval);
  }
}

Task<> poll_lag_flag(Simulation& simulation) {
  for (int count = 0; count < 20; ++count) {
    co_await simulation.sleep(kDelayPollInterval);
    co_await simulation.checker.check_lag_flag();
  }
}

Task<> wait_for_held_message(Simulation& simulation, const CallDelay& delay) {
  while (delay.get_held_count() == 0) co_await simulation.sleep(1ms);
}

// Makes writes older than the lag limit, and then advances the latest point, but not to these writes.
Task<> advance_point_with_lag(Simulation& simulation, CallDelay& batches) {
  co_await wait_for_held_message(simulation, batches);
  co_await simulation.workload->write_every_volume();
  co_await simulation.sleep(simulation.settings.lag_limit + 100ms);
  batches.release_oldest();
}

Task<> check_rollback_attempt(Simulation& simulation, Gsn point, std::string operation_id) {
  const Json result = co_await simulation.deployment.execute_until_success(
      "rollback", {{"at", format_gsn(point)}, {"operation_id", operation_id}});
  TIDEMARK_CHECK(get_point(result.at("point")) == point, "the rollback to point={} returned {}", point, result.dump());
}

Task<> wait_for_restore_presence(Simulation& simulation, bool is_present) {
  while (simulation.deployment.get_spec().has_restore() != is_present) co_await simulation.sleep(100us);
}

// The coordinator has committed the cut, and next sees etcd when its successor has finished the failover.
Task<> depose_after_resolution(Simulation& simulation, Node& coordinator) {
  Deployment& deployment = simulation.deployment;
  SimulatedEtcd& etcd = deployment.get_etcd(Site::kRecovery);
  while (deployment.get_spec().generation() == 0) co_await simulation.sleep(100us);
  etcd.set_conditions({.maximum_commit_delay = 1min, .watch_stall_probability = 1});
  while (!deployment.get_coordinator_state().failover().has_first_point()) co_await simulation.sleep(1ms);
  co_await simulation.sleep(20ms);
  const UndoGuard suspension = coordinator.suspend();
  etcd.set_conditions({});
  while (deployment.get_coordinator_state().has_failover()) co_await simulation.sleep(1ms);
}

}  // namespace

void configure_delayed_report(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 1);
  settings.recovery_appliance_count = settings.journal_copies = 1;
  settings.is_synchronous = false;
  settings.lag_limit = 2s;
  settings.wan_latency = 1ms;
}

Task<> delay_host_report(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  CallDelay reports(simulation.deployment.get_calls(), {get_method_id<pb::SyncHost>()});
  CallDelay batches(simulation.deployment.get_calls(), {get_method_id<pb::AppendBatch>(), "host0"});
  co_await advance_point_with_lag(simulation, batches);
  // This report was built before the writes lagged.
  reports.release_oldest();
  co_await poll_lag_flag(simulation);
}

Task<> delay_source_report(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  co_await simulation.sleep(1s);
  UndoGuard outage = deployment.get_node("recovery0").crash(CrashKind::kKill);
  co_await simulation.sleep(100ms);
  // This report has no lag, and follows no reply of the restarted coordinator.
  CallDelay first_report(deployment.get_calls(), {get_method_id<pb::ExchangeGroupState>()});
  outage.reset();
  co_await wait_for_held_message(simulation, first_report);
  first_report.stop_matching();
  co_await simulation.wait_until_healthy();
  simulation.workload->resume();
  CallDelay batches(deployment.get_calls(), {get_method_id<pb::AppendBatch>(), "host0"});
  co_await advance_point_with_lag(simulation, batches);
  const CallDelay later_reports(deployment.get_calls(), {get_method_id<pb::ExchangeGroupState>()});
  co_await simulation.sleep(kDelayPollInterval);
  first_report.release_oldest();
  co_await poll_lag_flag(simulation);
}

void configure_restarted_host_lag(Settings& settings, SeededRandom& random) {
  configure_delayed_report(settings, random);
  settings.recovery_appliance_count = 3;
}

Task<> stop_restarted_host(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  CallDelay progress(deployment.get_calls(), {get_method_id<pb::WatchCopies>(), "*", "*", CallPhase::kReply});
  co_await simulation.sleep(100ms);
  co_await simulation.workload->write_every_volume();
  co_await simulation.sleep(1200ms);
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  Node& host = deployment.get_node("host0");
  std::ignore = host.crash(CrashKind::kKill);
  co_await simulation.sleep(600ms);
  const UndoGuard outage = co_await host.stop_cleanly();
  co_await simulation.sleep(300ms);
  // The latest point advances, but not to the writes from before the restart.
  for (size_t count = progress.get_held_count(); count > 0; --count) progress.release_oldest();
  co_await poll_lag_flag(simulation);
}

void configure_delayed_trim(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 2);
  settings.is_synchronous = false;
  settings.retention = 1s;
  settings.buffer_bytes = 64 * kMebibyte;
}

Task<> delay_trim_commit(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  TaskScope checks;
  checks.spawn(check_latest_point_ascends(simulation));
  deployment.get_etcd(Site::kRecovery).set_conditions({.maximum_latency = 400ms});
  // The stream of host1 advances one batch at a time, seconds behind the other, whose age moves the trim point.
  for (int round = 0; round < 5; ++round) {
    CallDelay batches(deployment.get_calls(), {get_method_id<pb::AppendBatch>(), "host1"});
    for (int count = 0; count < 12; ++count) {
      co_await simulation.sleep_up_to(1s);
      if (batches.get_held_count() > 0) batches.release_oldest();
    }
  }
  deployment.get_etcd(Site::kRecovery).set_conditions({});
}

void configure_deposed_command(Settings& settings, SeededRandom& /*random*/) {
  settings.volumes.back().is_initially_protected = true;
  settings.recovery_appliance_count = 2;
  settings.journal_copies = 2;
  settings.is_synchronous = false;
}

Task<> resume_through_deposed_coordinator(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const Json status = co_await deployment.wait_for_status(Site::kRecovery, is_healthy);
  Node& deposed = deployment.get_node(status.at("recovery_coordinator"));
  UndoGuard partition = partition_network(simulation, deposed.get_name(), "*");
  UndoGuard suspension = deposed.suspend();
  co_await deployment.execute_until_success("group.pause");
  suspension.reset();
  const Result<Json> result =
      co_await deposed.execute({"group.resume", {{"group", simulation.settings.group_name}}, "operator"});
  TIDEMARK_CHECK(!result, "appliance={} reports that it has resumed the group without etcd", deposed.get_name());
  partition.reset();
  co_await deployment.execute_until_success("group.resume");
}

Task<> depose_coordinator_during_failover(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const Json status = co_await deployment.wait_for_status(Site::kRecovery, is_healthy);
  TaskScope scope;
  scope.spawn(depose_after_resolution(simulation, deployment.get_node(status.at("recovery_coordinator"))));
  co_await run_workflow(simulation, "failover");
  co_await scope.wait_until_empty();
}

void configure_repeated_rollback(Settings& settings, SeededRandom& /*random*/) {
  settings.retention = 24h;
  settings.journal_size_bytes = 100 * kGibibyte;
}

Task<> repeat_rollback_attempt(Simulation& simulation) {
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const Gsn earlier_point = co_await simulation.create_bookmark();
  const Image earlier_content = (co_await simulation.checker.check_point(format_gsn(earlier_point))).value().content;
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
  // The first rollback changes no byte, so the history needs only the second.
  const Gsn later_point = co_await simulation.create_bookmark();
  TaskScope attempts;
  attempts.spawn(check_rollback_attempt(simulation, later_point, "1"));
  co_await wait_for_restore_presence(simulation, true);
  co_await wait_for_restore_presence(simulation, false);
  simulation.checker.begin_restore();
  simulation.get_history().record_restore(earlier_content);
  {
    // The execution of the first rollback waits for a report that the hosts serve again.
    const CallDelay reports(simulation.deployment.get_calls(), {get_method_id<pb::ExchangeGroupState>()});
    attempts.spawn(check_rollback_attempt(simulation, earlier_point, "2"));
    co_await wait_for_restore_presence(simulation, true);
    attempts.spawn(check_rollback_attempt(simulation, earlier_point, "2"));
    co_await simulation.sleep(1s);
  }
  co_await attempts.wait_until_empty();
  simulation.checker.end_restore();
  simulation.workload->resume();
}

}  // namespace tidemark::simulation
