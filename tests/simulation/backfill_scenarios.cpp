#include "simulation/backfill_scenarios.h"

#include "control/copy_sets.h"
#include "recovery/backfill/backfill.pb.h"
#include "simulation/archive_scenario.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

pb::CopySet read_first_copy_set(Deployment& deployment) {
  const std::string key = kCopySetPrefix + format_id(deployment.get_spec().streams(0).id());
  return parse_message<pb::CopySet>(to_bytes(deployment.read_recovery_data(key).entries.at(0).value)).value();
}

Task<> wait_for_partial_member(Simulation& simulation, const Node& node) {
  while (!contains_name(read_first_copy_set(simulation.deployment).partial_members(), node.get_name()))
    co_await simulation.sleep(10ms);
}

struct StreamAppliances {
  Node* complete = nullptr;
  Node* joining = nullptr;
  Node* standby = nullptr;
};

// Either member may be the primary.
Task<StreamAppliances> draw_stream_appliances(Simulation& simulation) {
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const pb::CopySet copy_set = read_first_copy_set(simulation.deployment);
  const int index = simulation.random.draw_boolean() ? 1 : 0;
  StreamAppliances appliances{&simulation.deployment.get_node(copy_set.in_sync(index)),
                              &simulation.deployment.get_node(copy_set.in_sync(1 - index))};
  for (Node* node : simulation.deployment.list_appliances(Site::kRecovery)) {
    if (!contains_name(copy_set.in_sync(), node->get_name())) appliances.standby = node;
  }
  co_return appliances;
}

Task<> wait_for_trims(Simulation& simulation, uint64_t trim_count) {
  for (; trim_count > 0; --trim_count) {
    const Gsn trim_point = simulation.deployment.get_trim_point();
    while (simulation.deployment.get_trim_point() == trim_point) co_await simulation.sleep(100ms);
  }
}

// Restarts `node` with an empty disk, and returns when it is a partial member.
Task<> rejoin_with_empty_disk(Simulation& simulation, Node& node) {
  simulation.workload->set_heavy(true);
  // An empty copy of an untrimmed stream could catch up without a suffix.
  co_await wait_for_trims(simulation, 3);
  UndoGuard outage = node.crash(CrashKind::kPowerLoss);
  node.get_disk().remove_path(Node::kDataDirectory).value();
  co_await simulation.sleep(2s);
  simulation.workload->set_heavy(false);
  outage.reset();
  co_await wait_for_partial_member(simulation, node);
}

std::unique_ptr<CallDelay> delay_backfills(Simulation& simulation) {
  return std::make_unique<CallDelay>(
      simulation.deployment.get_calls(),
      CallPattern{.method_id = get_method_id<pb::ReadBackfill>(),
                  .phase = simulation.random.draw_choice({CallPhase::kRequest, CallPhase::kReply})});
}

Task<> hold_new_point(Simulation& simulation, std::vector<Gsn>& points) {
  points.push_back(co_await simulation.create_bookmark({{"hold", "1h"}}));
}

Task<> check_held_points(Simulation& simulation, std::vector<Gsn> points) {
  for (const Gsn point : points) {
    const bool is_offered = (co_await simulation.checker.check_point(format_gsn(point))).has_value();
    TIDEMARK_CHECK(is_offered, "the held bookmark at point={} was not backfilled", point);
  }
  co_await simulation.checker.check_offers_retained();
  co_await simulation.checker.check_range_ends();
  for (int count = 0; count < 3; ++count) co_await simulation.checker.run_random_check();
}

Task<> check_points_without_source(Simulation& simulation, Node& source, std::vector<Gsn> points) {
  co_await simulation.sleep(4s);  // Status lags behind a crash by less than this.
  co_await simulation.wait_until_healthy();
  const UndoGuard outage = source.crash(CrashKind::kPowerLoss);
  co_await check_held_points(simulation, std::move(points));
}

Task<> record_image_read(Simulation& simulation, Gsn point, bool& was_read) {
  was_read = (co_await simulation.checker.check_point(format_gsn(point))).has_value();
}

// Each step may leave a revert, or its target, on either side of the trim point.
Task<> restore_and_trim(Simulation& simulation, std::vector<Gsn>& points, uint64_t step_count) {
  for (; step_count > 0; --step_count) {
    if (simulation.random.draw_boolean(0.3)) co_await hold_new_point(simulation, points);
    co_await run_workflow(simulation, simulation.random.draw_choice<std::string>({"rollback", "rollback", "failover"}));
    simulation.workload->set_heavy(true);
    co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({10ms, 2s, 8s}));
    simulation.workload->set_heavy(false);
  }
}

}  // namespace

void configure_backfill(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, 1);
  settings.volumes.resize(1);
  settings.volumes.front().is_initially_protected = true;
  settings.recovery_appliance_count = 3;
  settings.journal_copies = 2;
  settings.journal_size_bytes = random.draw_choice({kMebibyte, 2 * kMebibyte});
  settings.retention = 24h;
  settings.buffer_bytes = 4 * kMebibyte;
  settings.worker_count = 2;
  settings.maximum_burst_length = 8;
  settings.mean_burst_interval = 100ms;
  settings.active_duration = 5min;
}

void configure_standby_restores(Settings& settings, SeededRandom& random) {
  configure_backfill(settings, random);
  if (random.draw_boolean()) return;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = random.draw_choice<Duration>({6s, 20s, 24h});
}

Task<> change_history_during_backfill(Simulation& simulation) {
  const StreamAppliances appliances = co_await draw_stream_appliances(simulation);
  std::vector<Gsn> points;
  co_await hold_new_point(simulation, points);
  std::unique_ptr<CallDelay> delay = delay_backfills(simulation);
  co_await rejoin_with_empty_disk(simulation, *appliances.joining);
  for (uint64_t step = simulation.random.draw_between(1, 4); step > 0; --step) {
    simulation.workload->set_heavy(simulation.random.draw_boolean());
    co_await simulation.sleep_up_to(2s);
    simulation.workload->set_heavy(false);
    co_await hold_new_point(simulation, points);
    if (delay->get_held_count() != 0 && simulation.random.draw_boolean()) delay->release_oldest();
    co_await run_workflow(simulation, simulation.random.draw_choice<std::string>({"rollback", "failover", "image"}));
  }
  delay.reset();
  co_await check_points_without_source(simulation, *appliances.complete, std::move(points));
}

Task<> change_history_beside_standby(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  const StreamAppliances appliances = co_await draw_stream_appliances(simulation);
  std::vector<Gsn> points;
  co_await restore_and_trim(simulation, points, random.draw_below(2));
  simulation.workload->set_heavy(true);
  co_await simulation.sleep_up_to(4s);
  simulation.workload->set_heavy(false);
  std::unique_ptr<CallDelay> delay = delay_backfills(simulation);
  const UndoGuard outage = appliances.joining->crash(CrashKind::kPowerLoss);
  if (random.draw_boolean()) co_await wait_for_partial_member(simulation, *appliances.standby);
  co_await restore_and_trim(simulation, points, random.draw_between(1, 3));
  while (!contains_name(simulation.deployment.get_spec().streams(0).appliances(), appliances.standby->get_name()))
    co_await simulation.sleep(100ms);
  co_await restore_and_trim(simulation, points, random.draw_below(2));
  // Further writes would move the trim point, and could end a backfill that otherwise never ends.
  co_await simulation.workload->pause();
  delay.reset();
  const Duration deadline = simulation.world.scheduler.get_time() + 30s;
  while (!contains_name(read_first_copy_set(simulation.deployment).in_sync(), appliances.standby->get_name())) {
    TIDEMARK_CHECK(simulation.world.scheduler.get_time() < deadline, "the backfill of appliance={} has not ended",
                   appliances.standby->get_name());
    co_await simulation.sleep(100ms);
  }
  simulation.workload->resume();
  const UndoGuard second_outage = appliances.complete->crash(CrashKind::kPowerLoss);
  co_await check_held_points(simulation, std::move(points));
}

Task<> crash_during_backfill(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  const StreamAppliances appliances = co_await draw_stream_appliances(simulation);
  std::vector<Gsn> points;
  co_await hold_new_point(simulation, points);
  std::unique_ptr<CallDelay> delay = delay_backfills(simulation);
  co_await rejoin_with_empty_disk(simulation, *appliances.joining);
  for (int count = 0; count < 4; ++count) {
    co_await simulation.sleep_up_to(2s);
    co_await hold_new_point(simulation, points);
    delay.reset();
    Node& node = random.draw_boolean(0.8) ? *appliances.joining : *appliances.complete;
    const UndoGuard outage = co_await node.crash_after_mutations(
        random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss}), random.draw_below(250));
    delay = delay_backfills(simulation);
  }
  delay.reset();
  co_await check_points_without_source(simulation, *appliances.complete, std::move(points));
}

Task<> stop_last_complete_copy(Simulation& simulation) {
  const StreamAppliances appliances = co_await draw_stream_appliances(simulation);
  std::unique_ptr<CallDelay> delay = delay_backfills(simulation);
  co_await rejoin_with_empty_disk(simulation, *appliances.joining);
  std::vector<Gsn> points;
  co_await hold_new_point(simulation, points);
  simulation.may_requests_fail = true;
  UndoGuard outage = appliances.complete->crash(CrashKind::kPowerLoss);
  bool was_read = false;
  TaskScope reads;
  reads.spawn(record_image_read(simulation, points.front(), was_read));
  co_await simulation.sleep(20s);
  TIDEMARK_CHECK(!was_read, "point={} was read without a complete copy", points.front());
  delay.reset();
  outage.reset();
  co_await reads.wait_until_empty();
  TIDEMARK_CHECK(was_read, "point={} was lost", points.front());
  co_await check_points_without_source(simulation, *appliances.complete, std::move(points));
}

Task<> lose_last_complete_copy(Simulation& simulation) {
  const StreamAppliances appliances = co_await draw_stream_appliances(simulation);
  std::vector<Gsn> points;
  co_await hold_new_point(simulation, points);
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(simulation.random.draw_duration(2s, 4s));
  UndoGuard first_outage = appliances.joining->crash(CrashKind::kPowerLoss);
  co_await wait_for_partial_member(simulation, *appliances.standby);
  co_await simulation.sleep_up_to(8s);
  simulation.workload->set_heavy(false);
  co_await hold_new_point(simulation, points);
  simulation.may_requests_fail = true;
  const UndoGuard second_outage = appliances.complete->crash(CrashKind::kPowerLoss);
  appliances.complete->get_disk().remove_path(Node::kDataDirectory).value();
  first_outage.reset();
  co_await check_held_points(simulation, std::move(points));
  const uint64_t salvage_view = read_first_copy_set(simulation.deployment).salvage_view();
  TIDEMARK_CHECK(salvage_view == 0, "writes were given up in salvage_view={}", salvage_view);
}

Task<> backfill_from_archive(Simulation& simulation) {
  co_await enable_archive(simulation);
  const StreamAppliances appliances = co_await draw_stream_appliances(simulation);
  const uint64_t history_id = read_first_copy_set(simulation.deployment).history_id();
  simulation.workload->set_heavy(simulation.random.draw_boolean());
  co_await simulation.sleep_up_to(4s);
  const UndoGuard first_outage = appliances.joining->crash(CrashKind::kPowerLoss);
  co_await wait_for_partial_member(simulation, *appliances.standby);
  simulation.workload->set_heavy(false);
  co_await simulation.sleep(15s);  // The archive passes the start of the suffix.
  const Gsn point = co_await simulation.create_bookmark({{"hold", "1h"}});
  simulation.may_requests_fail = true;
  const UndoGuard second_outage = appliances.complete->crash(CrashKind::kPowerLoss);
  if (simulation.random.draw_boolean()) appliances.standby->crash(CrashKind::kPowerLoss).reset();
  simulation.checker.forget_offers();
  for (Node* node : {appliances.joining, appliances.complete}) {
    node->get_disk().remove_path(Node::kDataDirectory).value();
    co_await simulation.deployment.execute_until_success("copy.declare_lost", {{"appliance", node->get_name()}});
  }
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(point))).has_value();
  TIDEMARK_CHECK(is_offered && read_first_copy_set(simulation.deployment).history_id() == history_id,
                 "the writes up to point={} were lost", point);
}

}  // namespace tidemark::simulation
