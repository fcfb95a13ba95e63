#include "simulation/workflow_scenarios.h"

#include "control/admin/operation_call.h"
#include "protocol/group_spec.h"
#include "simulation/faults.h"
#include "simulation/host_files.h"
#include "simulation/restore_workflows.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

Node& get_primary_node(Deployment& deployment, const std::string& host) {
  const pb::GroupSpec spec = deployment.get_spec();
  return deployment.get_node(std::ranges::find(spec.streams(), host, &pb::StreamSpec::host)->appliances(0));
}

Task<> run_cancelled_workflow(Simulation& simulation, std::string operation, Json arguments) {
  const Result<Json> result = co_await simulation.deployment.execute(operation, arguments);
  // A command that was sent to a source appliance loses its result with the link.
  if (has_error_code(result, ErrorCode::kUnavailable) && result.error().message.contains("within timeout_ms=") &&
      result.error().message.ends_with(kUnknownOutcomeAdvice))
    co_return co_await simulation.sleep(20s);
  TIDEMARK_CHECK(!result && result.error().message.contains("may block clients") &&
                     result.error().message.contains("restore the link"),
                 "operation={} returned {}", operation, result ? result->dump() : result.error().message);
}

Task<> check_status_reason(Simulation& simulation, Site site, std::string expected_text) {
  const std::string reasons = (co_await simulation.deployment.get_status(site)).value().at("reasons").dump();
  TIDEMARK_CHECK(reasons.contains(expected_text) && reasons.contains("restore the link"),
                 "reasons={} lack expected_text={:?} or the remedy", reasons, expected_text);
}

Task<> run_planned_failover(Simulation& simulation) {
  const Json arguments = {{"planned", "true"}};
  co_await simulation.deployment.execute_until_success("failover", arguments);
}

Task<> write_without_link(Simulation& simulation) {
  co_await set_mode(simulation, false);
  simulation.workload->resume();
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
}

Task<> attempt_scenario_rollback(Simulation& simulation, Gsn point) {
  const Json arguments = {{"at", format_gsn(point)}};
  const Result<Json> result = co_await simulation.deployment.execute("rollback", arguments);
  TIDEMARK_CHECK(!result, "the rollback has succeeded after production resumed: {}", result->dump());
}

// The link is cut after the source site's vote. The recovery site may have begun to overwrite, as far as it knows.
Task<> lose_rollback_decision(Simulation& simulation, Gsn point) {
  Deployment& deployment = simulation.deployment;
  SimulatedEtcd& etcd = deployment.get_etcd(Site::kSource);
  simulation.may_requests_fail = true;
  simulation.workload->disconnect_permanently();
  const Image drained = simulation.read_production();
  std::vector<StoreSnapshot> backups{{.revision = 1}, etcd.read_prefix("")};
  std::optional<CallDelay> votes(
      std::in_place, deployment.get_calls(),
      CallPattern{.method_id = get_method_id<pb::ConfirmWriteStop>(), .phase = CallPhase::kReply});
  TaskScope workflow;
  workflow.spawn(attempt_scenario_rollback(simulation, point));
  while (votes->get_held_count() == 0) co_await simulation.sleep(1ms);
  backups.push_back(etcd.read_prefix(""));
  std::optional<CallDelay> specs(
      std::in_place, deployment.get_calls(),
      CallPattern{.method_id = get_method_id<pb::ExchangeGroupState>(), .phase = CallPhase::kReply});
  if (simulation.random.draw_boolean(0.8)) {
    votes.reset();
    while (deployment.get_spec().restore().phase() != pb::Restore::PHASE_OVERWRITE) co_await simulation.sleep(1ms);
  }
  UndoGuard partition = partition_network(simulation, "source", "recovery");
  co_await simulation.sleep(kWriteStopTimeout + 3s);
  simulation.create_production_workload();
  co_await write_without_link(simulation);
  const Image production = simulation.read_production();

  if (simulation.random.draw_boolean(0.3)) {
    simulation.checker.set_history(1, nullptr);
    co_await deployment.execute_until_success("failover");
    const Image served = co_await deployment.read_served_volumes();
    TIDEMARK_CHECK(served == drained, "the failover after an aborted rollback differs from the drained production");
    votes.reset();
    specs.reset();
    partition.reset();
    co_return co_await fail_back_to_new_history(simulation);
  }
  if (simulation.random.draw_boolean()) {
    simulation.has_lost_etcd = true;
    etcd.restore_data(simulation.random.draw_element(backups));
    co_await simulation.sleep_up_to(15s);
  }
  votes.reset();
  specs.reset();
  partition.reset();
  co_await workflow.wait_until_empty();
  while (deployment.get_spec().has_restore()) co_await simulation.sleep(kRetryInterval);
  co_await simulation.create_bookmark();
  TIDEMARK_CHECK(simulation.read_production() == production, "the cancelled rollback has changed production");
}

Task<> request_rollback(Simulation& simulation, Gsn point, std::optional<Result<Json>>& result) {
  const Json arguments = {{"at", format_gsn(point)}};
  do {
    result = co_await simulation.deployment.execute("rollback", arguments);
  } while (!*result && result->error().code != ErrorCode::kFailedPrecondition);
}

}  // namespace

Task<> fail_back_to_new_history(Simulation& simulation) {
  simulation.overwritten_volumes = simulation.protected_volumes;
  co_await simulation.deployment.execute_until_success("failback");
  co_await simulation.create_bookmark();
  simulation.checker.set_history(simulation.deployment.get_spec().generation(),
                                 &simulation.add_history(simulation.read_production()));
  simulation.create_production_workload();
}

void configure_excluded_tail(Settings& settings, SeededRandom& random) {
  // host1 has two streams. One of them acknowledges writes after the other has stopped the host's points.
  do {
    set_host_count(settings, random, 2);
  } while (settings.volumes.size() != 3 || settings.volumes[1].host != "host1");
  settings.recovery_appliance_count = 3;
  settings.journal_copies = 1;
  settings.is_synchronous = true;
  settings.mean_burst_interval = 20ms;
  settings.active_duration = 1min;
}

Task<> exclude_host_without_copy(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = true;
  co_await simulation.wait_until_healthy();
  co_await deployment.wait_for_status(Site::kSource, [](const Json& status) { return status.at("mode") == "sync"; });
  simulation.workload->set_synchronous(true);
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(1s);
  co_await simulation.workload->write_every_volume();

  // The coordinator keeps an outdated summary, or has none if it ran on the crashed appliance.
  const std::string excluded_host = "host1";
  UndoGuard copy_outage = get_primary_node(deployment, excluded_host).crash(CrashKind::kPowerLoss);
  co_await simulation.sleep_up_to(1s);
  UndoGuard partition = partition_network(simulation, "source", "recovery");
  simulation.checker.set_history(1, nullptr);
  simulation.checker.require_volumes({get_generation_base(1), 0}, {});
  const Json arguments = {{"exclude_hosts", Json::array({excluded_host})}};
  co_await deployment.execute_until_success("failover", arguments);
  simulation.workload->disconnect_permanently();
  for (const VolumeLayout& layout : simulation.settings.volumes) {
    if (layout.host != excluded_host) continue;
    simulation.preservation.add_requirement(simulation.get_history(), layout.name,
                                            {simulation.workload->get_last_synchronous_tick(), kNever},
                                            "the exclusion of its host");
  }

  co_await simulation.sleep_up_to(8s);
  copy_outage.reset();
  co_await simulation.sleep_up_to(8s);
  co_await simulation.preservation.check_requirements();
  partition.reset();
  co_await fail_back_to_new_history(simulation);
  co_await simulation.workload->write_every_volume();
  co_await simulation.sleep(8s);
  co_await simulation.preservation.check_held_images();
}

void configure_lost_write_stop_vote(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count);
  settings.active_duration = 1min;
}

Task<> lose_write_stop_vote(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const Gsn point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
  const Image production = simulation.read_production();

  if (simulation.random.draw_boolean()) co_return co_await lose_rollback_decision(simulation, point);

  CallDelay votes(deployment.get_calls(),
                  {.method_id = get_method_id<pb::ConfirmWriteStop>(), .phase = CallPhase::kReply});
  TaskScope workflow;
  workflow.spawn(run_cancelled_workflow(simulation, "failover", {{"planned", "true"}}));
  while (votes.get_held_count() == 0) co_await simulation.sleep(1ms);
  UndoGuard partition = partition_network(simulation, "source", "recovery");
  co_await workflow.wait_until_empty();
  co_await check_status_reason(simulation, Site::kRecovery, "may block clients");
  co_await check_status_reason(simulation, Site::kSource, "block clients until the link returns");

  if (simulation.random.draw_boolean(0.7)) {
    if (simulation.random.draw_boolean()) {
      co_await deployment.execute_until_success("group.unblock");
      co_await write_without_link(simulation);
    }
    partition.reset();
    co_await deployment.wait_for_status(
        Site::kRecovery, [](const Json& status) { return !status.at("reasons").dump().contains("block clients"); });
    co_return;
  }
  simulation.checker.set_history(1, nullptr);
  co_await deployment.execute_until_success("failover");
  const Image served = co_await deployment.read_served_volumes();
  TIDEMARK_CHECK(served == production, "the failover after a confirmed write stop lacks writes of production");
  partition.reset();
  co_await fail_back_to_new_history(simulation);
}

void configure_failover_timeout(Settings& settings, SeededRandom& random) {
  // With one copy of each stream on its own appliance, some primary is not the coordinator.
  set_host_count(settings, random, 2);
  settings.recovery_appliance_count = 2;
  settings.journal_copies = 1;
  settings.active_duration = 3min;
}

Task<> delay_serving_after_failover(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const Gsn point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
  co_await simulation.create_bookmark();
  simulation.checker.set_history(1, nullptr);
  simulation.checker.set_history(2, nullptr);
  {
    const CallDelay grants(deployment.get_calls(), {get_method_id<pb::RequestGrant>(), "recovery"});
    const Json arguments = {{"at", format_gsn(point)}};
    const Result<Json> result = co_await deployment.execute("failover", arguments);
    TIDEMARK_CHECK(!result && result.error().message.contains("undo_bookmark=before-failover"), "failover returned {}",
                   result ? result->dump() : result.error().message);
  }
  co_await deployment.execute_until_success("failover");
  co_await fail_back_to_new_history(simulation);
}

void configure_late_write_stop(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 1);
  settings.is_synchronous = false;
}

Task<> start_host_before_write_stop(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  UndoGuard outage = co_await deployment.get_node("host0").stop_cleanly();
  co_await deployment.wait_for_status(
      Site::kRecovery, [](const Json& status) { return status.at("hosts").at(0).at("presence") == "stopped"; });
  simulation.checker.set_history(1, nullptr);

  TaskScope failover;
  std::optional<CallDelay> batches;
  {
    const CallDelay specs(deployment.get_calls(),
                          {.method_id = get_method_id<pb::ExchangeGroupState>(), .phase = CallPhase::kReply});
    failover.spawn(run_planned_failover(simulation));
    co_await simulation.sleep(2s);
    batches.emplace(deployment.get_calls(), CallPattern{get_method_id<pb::AppendBatch>(), "host0"});
    outage.reset();
    co_await simulation.workload->write_every_volume();
    co_await simulation.workload->pause();
  }
  co_await simulation.sleep(3s);
  batches.reset();
  co_await failover.wait_until_empty();
  const Image served = co_await deployment.read_served_volumes();
  TIDEMARK_CHECK(served == simulation.read_production(), "the planned failover lacks writes of the restarted host");
  co_await fail_back_to_new_history(simulation);
}

Task<> lose_rollback_phase(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  SimulatedEtcd& etcd = deployment.get_etcd(Site::kSource);
  Node& host = deployment.get_node("host0");
  simulation.may_requests_fail = simulation.has_lost_etcd = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  const Gsn point = co_await simulation.create_bookmark({{"hold", "1h"}});
  const Image expected = simulation.read_production();
  while (simulation.read_production() == expected) {
    co_await simulation.workload->write_every_volume();
    co_await simulation.workload->pause();
  }

  std::optional<Result<Json>> result;
  TaskScope rollback;
  StoreSnapshot prepare_snapshot;
  {
    const CallDelay votes(deployment.get_calls(),
                          {.method_id = get_method_id<pb::ConfirmWriteStop>(), .phase = CallPhase::kReply});
    rollback.spawn(request_rollback(simulation, point, result));
    while (votes.get_held_count() == 0) co_await simulation.sleep(1ms);
    prepare_snapshot = etcd.read_prefix("");
  }
  simulation.overwritten_volumes = simulation.protected_volumes;
  simulation.get_history().record_restore(expected);
  const auto is_overwritten = [&](const std::string& volume) {
    return read_volume_state(host.get_disk(), deployment.get_layout(volume)).trust().is_partly_overwritten();
  };
  while (std::ranges::none_of(simulation.protected_volumes, is_overwritten)) co_await simulation.sleep(100us);
  const bool is_host_down_at_timeout = simulation.random.draw_boolean();
  {
    const CallDelay exchanges(deployment.get_calls(), {.method_id = get_method_id<pb::ExchangeGroupState>()});
    UndoGuard outage = host.crash(CrashKind::kPowerLoss);
    co_await simulation.sleep(2s);
    etcd.restore_data(prepare_snapshot);
    co_await simulation.sleep(is_host_down_at_timeout ? 2 * kWriteStopTimeout : 3s);
    outage.reset();
    co_await simulation.sleep(kWriteStopTimeout);
  }
  co_await rollback.wait_until_empty();
  if (!result.value()) {
    const std::string& message = result.value().error().message;
    TIDEMARK_CHECK(is_host_down_at_timeout && message.contains("hosts=host0 may have overwritten"),
                   "the rollback had begun to overwrite, and returned: {}", message);
    co_await complete_rollback(simulation, point);
  }
  simulation.overwritten_volumes.clear();
  TIDEMARK_CHECK(simulation.read_production() == expected, "production differs from point={}", point);
  simulation.workload->resume();
}

}  // namespace tidemark::simulation
