#include "simulation/admin_scenarios.h"

namespace tidemark::simulation {
namespace {

constexpr size_t kSizeChangeCount = 64;
constexpr uint64_t kSizeStepBytes = 512;

using ArgumentFactory = std::function<Json(size_t index)>;

Task<> expect_error(Deployment& deployment, std::string operation, Json arguments, ErrorCode code) {
  const Result<Json> result = co_await deployment.execute(operation, arguments);
  TIDEMARK_CHECK(has_error_code(result, code), "operation={} arguments={} returned {}", operation, arguments.dump(),
                 result ? result->dump() : result.error().message);
}

// Returns the last successful result.
Task<Json> reach_limit(Deployment& deployment, std::string operation, size_t count, ArgumentFactory make_arguments) {
  Result<Json> result;
  for (size_t index = 0; index < count; ++index) {
    result = co_await deployment.execute(operation, make_arguments(index));
    TIDEMARK_CHECK(result.has_value(), "operation={} failed at index={}: {}", operation, index, result.error().message);
  }
  co_await expect_error(deployment, operation, make_arguments(count), ErrorCode::kLimitExceeded);
  co_return *result;
}

Task<> reach_bookmark_limits(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await reach_limit(deployment, "bookmark.create", 64,
                       [](size_t index) { return Json{{"name", fmt::format("held{}", index)}, {"hold", "1h"}}; });
  co_await reach_limit(deployment, "bookmark.create", 1000 - 64,
                       [](size_t index) { return Json{{"name", fmt::format("plain{}", index)}}; });
  co_await deployment.execute_until_success("group.update", {{"retention", "1s"}});
  co_await simulation.sleep(5s);
  co_await deployment.execute_until_success("bookmark.create", {{"name", "replacement"}});
  const std::string names = (co_await deployment.execute_until_success("bookmark.list")).dump();
  TIDEMARK_CHECK(names.contains("\"held0\"") && !names.contains("\"plain0\"") && names.contains("\"plain1\""),
                 "a new bookmark did not replace exactly the oldest trimmed one");
  co_await deployment.execute_until_success("bookmark.delete", {{"name", "held0"}});
}

// The volumes already have the target's content, so the checkers see no change.
Task<> reach_automatic_hold_limit(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await deployment.execute_until_success("bookmark.create", {{"name", "target"}, {"hold", "1h"}});
  const Json last = co_await reach_limit(deployment, "rollback", 256, [](size_t) { return Json{{"at", "target"}}; });
  co_await deployment.execute_until_success("bookmark.delete", {{"name", last.at("undo_bookmark")}});
  co_await deployment.execute_until_success("rollback", {{"at", "target"}});
  // The first failover must work at the limit.
  const Json target = {{"at", "target"}};
  co_await deployment.execute_until_success("failover", target);
  co_await expect_error(deployment, "failover", target, ErrorCode::kLimitExceeded);
  co_await deployment.execute_until_success("failback", {{"forget_clients", "true"}});
  co_await deployment.execute_until_success("bookmark.delete", {{"name", "target"}});
}

Task<> run_failback(Deployment& deployment) {
  const Result<Json> result = co_await deployment.execute("failback");
  TIDEMARK_CHECK(result.has_value(), "the failback failed: {}", result.error().message);
}

// Zeroes the space between two regions of a sparse volume, which is more than a failback leaves to its cutover.
Task<> write_large_extent(VolumeConnection& connection, const VolumeLayout& layout, History& history) {
  const CellRange cells{layout.get_cells_per_region() - 1, 2};
  const History::OperationIndex index = history.begin_write(layout.name, cells, kZerosId);
  (co_await connection.write_cells(cells, kZerosId, true)).value();
  history.acknowledge_write(index, true);
}

}  // namespace

Task<> repeat_deleted_creations(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  const Json bookmark_arguments = {{"name", "once"}, {"hold", "1h"}, {"operation_id", "1"}};
  const Json image_arguments = {{"at", "latest"}, {"operation_id", "2"}};
  const Json bookmark = co_await deployment.execute_until_success("bookmark.create", bookmark_arguments);
  const Json image = co_await deployment.execute_until_success("image.open", image_arguments);
  const Json repeated_bookmark = co_await deployment.execute_until_success("bookmark.create", bookmark_arguments);
  const Json repeated_image = co_await deployment.execute_until_success("image.open", image_arguments);
  TIDEMARK_CHECK(repeated_bookmark == bookmark && repeated_image.at("image") == image.at("image"),
                 "a repeated attempt has another result");
  co_await deployment.execute_until_success("bookmark.delete", {{"name", "once"}});
  co_await deployment.execute_until_success("image.close", {{"image", image.at("image")}});
  for (Node* node : deployment.list_appliances(Site::kRecovery)) node->crash(CrashKind::kKill).reset();
  co_await simulation.wait_until_healthy();
  co_await expect_error(deployment, "bookmark.create", bookmark_arguments, ErrorCode::kNotFound);
  co_await expect_error(deployment, "image.open", image_arguments, ErrorCode::kNotFound);
  co_await deployment.execute_until_success("bookmark.create", {{"name", "once"}});
}

void configure_count_limits(Settings& settings, SeededRandom& random) {
  settings = {.host_count = 1, .source_appliance_count = 1, .recovery_appliance_count = 1, .journal_copies = 1};
  settings.volumes = {draw_volumes(random, 1, 0).front()};
  VolumeLayout& layout = settings.volumes.front();
  layout.initial_size_bytes = layout.grown_size_bytes;
  layout.grown_size_bytes += kSizeChangeCount * kSizeStepBytes;
  layout.size_step_bytes = kSizeStepBytes;
  settings.wan_latency = 1ms;
}

Task<> reach_count_limits(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  const VolumeLayout& layout = simulation.settings.volumes.front();
  co_await reach_limit(deployment, "volume.grow", kSizeChangeCount, [&](size_t index) {
    return Json{{"volume", layout.name},
                {"size", std::to_string(layout.initial_size_bytes + (index + 1) * kSizeStepBytes)}};
  });
  const Json image = co_await reach_limit(deployment, "image.open", 64, [](size_t) { return Json{{"at", "latest"}}; });
  co_await simulation.checker.close_image(image.at("image"));
  co_await reach_bookmark_limits(simulation);
  co_await reach_automatic_hold_limit(simulation);
}

void configure_failback_rounds(Settings& settings, SeededRandom& random) {
  settings.volumes = draw_volumes(random, settings.host_count, kGibibyte);
  for (VolumeLayout& layout : settings.volumes) layout.is_initially_protected = true;
  settings.mean_burst_interval = 40ms;
  settings.wan_latency = 100ms;
}

Task<> fail_back_under_load(Simulation& simulation) {
  constexpr uint32_t kCopyRoundCount = 4;
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  const Json volumes = (co_await deployment.execute_until_success("failover", {{"planned", "true"}})).at("volumes");
  History& history = simulation.add_history(simulation.read_production());
  simulation.checker.set_history(1, &history);
  const auto connect = [&](const VolumeLayout& layout) {
    return deployment.open_volume(
        *std::ranges::find_if(volumes, [&](const Json& volume) { return volume.at("name") == layout.name; }));
  };
  const auto workload = simulation.create_workload(history, {.name = "the failed-over group",
                                                             .volumes = simulation.protected_volumes,
                                                             .connect = connect,
                                                             .worker_count = 4});
  workload->set_heavy(true);
  workload->resume();

  TaskScope scope;
  scope.spawn(run_failback(deployment));
  const VolumeLayout& layout = simulation.settings.volumes.front();
  auto connection = (co_await connect(layout)).value();
  Node& host = deployment.get_node(layout.host);
  MemoryFileSystem::Snapshot old_disk;
  // The first round only confirms.
  while (deployment.get_spec().restore().round() <= kCopyRoundCount) {
    if (!old_disk && deployment.get_spec().restore().round() > 2)
      old_disk = host.get_disk().take_snapshot(Deployment::kVolumeDirectory);
    co_await write_large_extent(*connection, layout, history);
    co_await simulation.sleep(50ms);
  }
  // The host goes back to the end of its first copy round, whose cut is no longer pinned and may be trimmed.
  if (old_disk && simulation.random.draw_boolean()) {
    simulation.overwritten_volumes = simulation.protected_volumes;
    const UndoGuard outage = host.crash(CrashKind::kPowerLoss);
    host.get_disk().restore_snapshot(Deployment::kVolumeDirectory, old_disk);
    co_await simulation.sleep(3s);
  }
  connection.reset();
  co_await workload->disconnect();
  co_await scope.wait_until_empty();
  const Image production = simulation.read_production();
  const Tick now = simulation.counter.take_tick();
  for (const auto& [volume, content] : production) {
    history.check_read(volume, 0, content, {now, now}, "production after the failback");
  }
  simulation.checker.set_history(deployment.get_spec().generation(), &simulation.add_history(production));
  simulation.create_production_workload();
}

}  // namespace tidemark::simulation
