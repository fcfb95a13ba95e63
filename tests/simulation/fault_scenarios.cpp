#include "simulation/fault_scenarios.h"

#include "simulation/faults.h"
#include "simulation/old_volume_workflow.h"
#include "simulation/restore_workflows.h"

namespace tidemark::simulation {
namespace {

// Beyond grant_timeout.
constexpr Duration kMaximumExtraWriteLatency = 30ms;

Task<Json> wait_for_state(Simulation& simulation, NameSet states) {
  return simulation.deployment.wait_for_status(
      Site::kSource, [states = std::move(states)](const Json& status) { return states.contains(status.at("state")); });
}

Task<Json> wait_for_reason(Simulation& simulation, std::string text) {
  return simulation.deployment.wait_for_status(Site::kSource, [text = std::move(text)](const Json& status) {
    return status.at("reasons").dump().contains(text);
  });
}

// Cuts the link until a buffer overflows, and returns when the resync has begun over a slow link.
Task<UndoGuard> start_slow_resync(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  UndoGuard partition = partition_network(simulation, "source", "recovery");
  simulation.workload->set_heavy(true);
  co_await wait_for_state(simulation, {"tracking", "resyncing"});
  co_await simulation.sleep(2s);
  simulation.workload->set_heavy(false);
  const LinkConditions normal = simulation.deployment.get_normal_wan_conditions();
  LinkConditions slow = normal;
  slow.bytes_per_second = 100'000;
  SimulatedNetwork& network = simulation.world.network;
  network.set_wan_conditions(slow);
  partition.reset();
  co_await simulation.sleep_up_to(2s);
  co_return make_undo_guard([&network, normal] { network.set_wan_conditions(normal); });
}

Task<> run_checks(Simulation& simulation, int count) {
  for (; count > 0; --count) co_await simulation.checker.run_random_check();
}

CrashKind draw_crash_kind(Simulation& simulation) {
  return simulation.random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss});
}

Task<OpenImage> check_new_bookmark(Simulation& simulation) {
  const Gsn point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_return (co_await simulation.checker.check_point(format_gsn(point))).value();
}

}  // namespace

Task<> interrupt_handshakes(Simulation& simulation) {
  constexpr uint64_t kStepCount = 25;
  const std::vector<Node*> nodes = simulation.deployment.list_nodes();
  Node& subject = *simulation.random.draw_element(nodes);
  Node& crashed_node = simulation.random.draw_boolean() ? subject : *simulation.random.draw_element(nodes);
  const uint64_t first_step = 1 + (simulation.random.draw_below(8) * kStepCount);
  for (uint64_t step = first_step; step < first_step + kStepCount; ++step) {
    subject.crash(CrashKind::kKill).reset();
    co_await subject.wait_for_daemon_events(step);
    crashed_node.crash(draw_crash_kind(simulation)).reset();
    co_await simulation.sleep_up_to(1s);
    if (step % 5 == 0) co_await run_checks(simulation, 1);
  }
}

Task<> interrupt_resyncs(Simulation& simulation) {
  UndoGuard slow_link = co_await start_slow_resync(simulation);
  const std::vector<Node*> nodes = simulation.deployment.list_nodes();
  for (int count = 0; count < 3; ++count) {
    (co_await simulation.random.draw_element(nodes)->crash_after_mutations(draw_crash_kind(simulation),
                                                                           simulation.random.draw_below(8)))
        .reset();
    co_await simulation.sleep_up_to(2s);
    co_await run_checks(simulation, 2);
  }
  slow_link.reset();
  // Blocks that the interrupted resync skipped must not be repaired by later writes.
  co_await simulation.workload->pause();
  co_await check_new_bookmark(simulation);
}

Task<> fail_over_during_resync(Simulation& simulation) {
  UndoGuard slow_link = co_await start_slow_resync(simulation);
  TaskScope scope;
  scope.spawn(fail_over_and_back(simulation));
  co_await simulation.sleep(5s);
  slow_link.reset();
  co_await scope.wait_until_empty();
}

Task<> fail_source_appliances(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  const Json before = co_await simulation.deployment.wait_for_status(Site::kRecovery, is_healthy);
  simulation.workload->set_heavy(true);
  simulation.workload->take_maximum_latency();
  const std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kSource);
  for (int count = 0; count < 3; ++count) {
    Node& node = *simulation.random.draw_element(appliances);
    const uint64_t kind = simulation.random.draw_below(3);
    UndoGuard fault = kind == 0   ? node.crash(draw_crash_kind(simulation))
                      : kind == 1 ? node.suspend()
                                  : partition_network(simulation, node.get_name(), "*");
    co_await check_new_bookmark(simulation);
    fault.reset();
    co_await simulation.sleep(2s);
  }
  const Duration latency = simulation.workload->take_maximum_latency();
  TIDEMARK_CHECK(latency <= simulation.settings.grant_timeout + kMaximumExtraWriteLatency,
                 "a request took latency_ms={}", latency / 1ms);
  const Json after = co_await simulation.deployment.wait_for_status(Site::kRecovery, is_healthy);
  TIDEMARK_CHECK(after.at("resync_bytes_total") == before.at("resync_bytes_total"),
                 "the failure of a source appliance caused a resync");
}

Task<> isolate_source_coordinator(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  const std::string name = (co_await simulation.deployment.wait_for_status(Site::kSource, is_healthy)).at("sequencer");
  std::vector<UndoGuard> partitions;
  partitions.push_back(partition_network(simulation, name, simulation.deployment.get_etcd(Site::kSource).get_name()));
  if (simulation.random.draw_boolean()) {
    for (const Node* peer : simulation.deployment.list_appliances(Site::kSource)) {
      if (peer->get_name() != name) partitions.push_back(partition_network(simulation, name, peer->get_name()));
    }
  }
  co_await simulation.sleep(15s);
  for (int count = 0; count < 20; ++count) {
    const Json status = (co_await simulation.deployment.get_status(Site::kRecovery)).value();
    TIDEMARK_CHECK(is_healthy(status) && status.at("sequencer") != name, "appliance={} is isolated, and status={}",
                   name, status.dump());
    co_await simulation.sleep(100ms);
  }
  co_await check_new_bookmark(simulation);
}

Task<> cut_link_of_one_appliance(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  const std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  const Node* node = simulation.random.draw_element(appliances);
  const UndoGuard partition = partition_network(simulation, node->get_name(), "source");
  co_await simulation.sleep(10s);
  co_await simulation.wait_until_healthy();
  co_await check_new_bookmark(simulation);
}

Task<> stop_and_silence_host(Simulation& simulation) {
  Node& host = *simulation.deployment.list_hosts().back();
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await check_new_bookmark(simulation);
  UndoGuard fault = co_await host.stop_cleanly();
  co_await simulation.sleep_up_to(2s);
  co_await check_new_bookmark(simulation);
  // The coordinator keeps covering for a host that restarts but cannot attach, so that host must not write.
  fault = partition_network(simulation, host.get_name(), "*");
  co_await simulation.sleep(6s);
  co_await check_new_bookmark(simulation);
  fault.reset();
  co_await simulation.sleep(2s);
  co_await check_new_bookmark(simulation);

  fault = partition_network(simulation, host.get_name(), "*");
  co_await wait_for_reason(simulation, host.get_name());
  co_await simulation.sleep(simulation.settings.lag_limit);
  const std::optional<OpenImage> whole = co_await simulation.checker.check_point("latest");
  const std::optional<OpenImage> partial = co_await simulation.checker.check_point("latest", host.get_name());
  TIDEMARK_CHECK(whole && partial && partial->point > whole->point, "excluding host={} offers no newer point",
                 host.get_name());
}

Task<> stop_host_for_minutes(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.sleep(5min);
  const UndoGuard outage = co_await deployment.list_hosts().back()->stop_cleanly();
  for (const bool expects_warning : {false, true}) {
    co_await simulation.sleep(160s);
    const Json status = (co_await deployment.get_status(Site::kSource)).value();
    TIDEMARK_CHECK(status.dump().contains("has been stopped for") == expects_warning,
                   "expects_warning={}, but status={}", expects_warning, status.dump());
  }
}

Task<> replace_host_volume(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = simulation.deployment.get_node(layout.host);
  MemoryFileSystem& disk = host.get_disk();
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const MemoryFileSystem::Snapshot old_volume = disk.take_snapshot(path);
  const VolumeImage old_content = simulation.deployment.read_production(layout);
  co_await simulation.sleep(2s);
  co_await write_until_content_differs(simulation, layout, old_content);
  const OpenImage good_image = co_await check_new_bookmark(simulation);

  UndoGuard outage = co_await host.stop_cleanly();
  co_await simulation.sleep(1ms);
  simulation.overwritten_volumes = {layout.name};
  disk.restore_snapshot(path, old_volume);
  if (simulation.random.draw_boolean()) {
    const auto file = disk.open_file(path, OpenMode::kTruncate).value();
    file->resize(layout.initial_size_bytes).value();
    file->sync().value();
  }
  outage.reset();
  co_await wait_for_reason(simulation, "volume accept");
  const bool is_served = (co_await VolumeConnection::open(host, layout.name, layout)).has_value();
  TIDEMARK_CHECK(!is_served, "the old disk of volume={} is served", layout.name);
  const std::optional<OpenImage> latest = co_await simulation.checker.check_point("latest");
  TIDEMARK_CHECK(latest && latest->content == good_image.content, "an old disk has changed the latest image");

  const bool keeps_production = simulation.random.draw_boolean();
  if (keeps_production) simulation.get_history().record_restore(simulation.read_production());
  const Json arguments = {{"volume", layout.name}, {"keep", keeps_production ? "production" : "recovery"}};
  co_await simulation.deployment.execute_until_success("volume.accept", arguments);
  co_await simulation.workload->read_volumes();
  simulation.overwritten_volumes.clear();
  co_await check_new_bookmark(simulation);
}

Task<> lose_appliance(Simulation& simulation) {
  std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  std::swap(appliances.front(), simulation.random.draw_element(appliances));
  co_await simulation.wait_until_healthy();
  const OpenImage old_image = co_await check_new_bookmark(simulation);
  co_await simulation.sleep(2s);
  std::vector<UndoGuard> outages;
  // Two of the three appliances are lost in turn, so the last one has only rebuilt copies of some streams.
  outages.push_back(appliances[0]->crash(CrashKind::kPowerLoss));
  co_await simulation.sleep(5s);
  // The rebuild starts by itself after a while, and at once on the operator's word.
  if (simulation.random.draw_boolean()) {
    std::ignore =
        co_await simulation.deployment.execute("copy.declare_lost", {{"appliance", appliances[0]->get_name()}});
  }
  co_await simulation.wait_until_healthy();
  outages.push_back(appliances[1]->crash(CrashKind::kPowerLoss));
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(old_image.point))).has_value();
  TIDEMARK_CHECK(is_offered, "the held bookmark at point={} was not rebuilt", old_image.point);
  co_await run_checks(simulation, 5);
}

Task<> declare_appliance_lost(Simulation& simulation) {
  const std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  co_await simulation.wait_until_healthy();
  const OpenImage old_image = co_await check_new_bookmark(simulation);
  std::vector<UndoGuard> outages = crash_nodes(appliances, CrashKind::kPowerLoss);
  const size_t lost_index = simulation.random.draw_below(appliances.size());
  const UndoGuard lost_outage = std::move(outages[lost_index]);
  outages.clear();
  co_await simulation.sleep(5s);
  // It fails if the appliance holds no copy.
  std::ignore =
      co_await simulation.deployment.execute("copy.declare_lost", {{"appliance", appliances[lost_index]->get_name()}});
  co_await simulation.wait_until_healthy();
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(old_image.point))).has_value();
  TIDEMARK_CHECK(is_offered, "the held bookmark at point={} is not offered", old_image.point);
}

Task<> lose_every_copy(Simulation& simulation) {
  const std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  co_await simulation.wait_until_healthy();
  // Only a sole copy has a checkpoint in etcd, by which an old disk is recognized.
  const bool is_old_disk = appliances.size() == 1 && simulation.random.draw_boolean();
  const auto snapshot = is_old_disk ? appliances.front()->get_disk().take_snapshot(Node::kDataDirectory)
                                    : MemoryFileSystem().take_snapshot("/");
  co_await simulation.sleep(3s);
  const OpenImage lost_image = co_await check_new_bookmark(simulation);
  std::vector<UndoGuard> outages = crash_nodes(appliances, CrashKind::kKill);
  for (Node* node : appliances) node->get_disk().restore_snapshot(Node::kDataDirectory, snapshot);
  simulation.checker.forget_offers();
  outages.clear();
  if (!is_old_disk) co_await simulation.declare_copies_lost(appliances);
  co_await check_new_bookmark(simulation);
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(lost_image.point))).has_value();
  TIDEMARK_CHECK(!is_offered, "point={} is offered although every copy was lost", lost_image.point);
}

Task<> modify_production_directly(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  co_await check_new_bookmark(simulation);
  const size_t cell = simulation.random.draw_below(layout.get_cells_per_region());
  simulation.deployment.write_production(layout, {cell, 1}, simulation.counter.take_write_id());
  const bool is_missed = co_await simulation.run_verify();
  TIDEMARK_CHECK(!is_missed, "verify misses the modification of cell={} of volume={}", cell, layout.name);
  co_await check_new_bookmark(simulation);  // It must lack the modification.
  simulation.get_history().record_restore(simulation.read_production());
  const bool is_equal = co_await simulation.run_verify(/*should_repair=*/true);
  TIDEMARK_CHECK(!is_equal, "verify --repair misses the modification of cell={} of volume={}", cell, layout.name);
  co_await check_new_bookmark(simulation);
}

}  // namespace tidemark::simulation
