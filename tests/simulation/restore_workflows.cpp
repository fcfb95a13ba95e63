#include "simulation/restore_workflows.h"

#include "base/log.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

// The open image keeps the point offered, so that a restore with an unknown outcome can be repeated.
Task<std::optional<OpenImage>> open_restore_target(Simulation& simulation) {
  const std::optional<Gsn> point = co_await simulation.checker.draw_offered_point();
  if (!point || *point < simulation.oldest_restorable_point) co_return std::nullopt;
  co_return co_await simulation.checker.open_image(format_gsn(*point));
}

void check_restored_volumes(const Image& actual, const Image& expected, std::string_view operation) {
  for (const auto& [volume, content] : expected) {
    const auto difference = std::ranges::mismatch(actual.at(volume), content);
    TIDEMARK_CHECK(difference.in2 == content.end(),
                   "after the {}, volume={} holds write={} instead of write={} in cell={}", operation, volume,
                   *difference.in1, *difference.in2, difference.in2 - content.begin());
  }
}

Task<Result<std::shared_ptr<VolumeConnection>>> connect_to_failed_over_volume(Deployment& deployment,
                                                                              std::string name) {
  CO_ASSIGN_OR_RETURN(const Json status, co_await deployment.get_status(Site::kRecovery));
  for (const Json& volume : status.value("volumes", Json::array())) {
    if (volume.at("name") == name && volume.contains("nbd_uri")) co_return co_await deployment.open_volume(volume);
  }
  co_return make_error(ErrorCode::kUnavailable, "status has no URI for volume={}", name);
}

Task<Image> read_failed_over_volumes(Simulation& simulation) {
  Image image;
  for (const std::string& name : simulation.protected_volumes) {
    while (!image.contains(name)) {
      const auto connection = co_await connect_to_failed_over_volume(simulation.deployment, name);
      const auto content = connection ? co_await (*connection)->read_volume() : std::unexpected(connection.error());
      if (content) {
        image[name] = *content;
      } else {
        spdlog::info("simulation_volume_unreadable volume={} error={}", name, content.error().message);
        co_await simulation.sleep(kRetryInterval);
      }
    }
  }
  co_return image;
}

std::vector<UndoGuard> begin_disaster(Simulation& simulation) {
  std::vector<UndoGuard> guards;
  const uint64_t kind = simulation.random.draw_below(3);
  if (kind == 0) guards = crash_nodes(list_site_nodes(simulation, Site::kSource), CrashKind::kPowerLoss);
  if (kind == 1) guards.push_back(partition_network(simulation, "source", "recovery"));
  return guards;
}

// What a failover served at first, and from when the old history must be complete in it.
struct FailoverResult {
  Image base;
  TickRange window;
  bool is_latest = false;
};

Task<FailoverResult> fail_over(Simulation& simulation, std::optional<OpenImage> target, bool is_planned) {
  Json arguments = Json::object();
  if (target) arguments["at"] = format_gsn(target->point);
  if (is_planned) arguments["planned"] = "true";
  // An offered point, and for a planned failover every acknowledged write, must survive a failover to `latest`.
  const std::optional<OpenImage> latest = co_await simulation.checker.check_point("latest");
  FailoverResult result{.is_latest = !target};
  if (latest && !target)
    result.window.first = simulation.get_history().check_image(latest->content, {}, "latest").first;
  if (is_planned) result.window.first = simulation.counter.take_tick();
  co_await simulation.deployment.execute_until_success("failover", arguments);
  result.base = co_await read_failed_over_volumes(simulation);
  if (target) {
    check_restored_volumes(result.base, target->content, "failover");
    co_await simulation.checker.close_image(target->id);
  }
  co_return result;
}

// A failback whose result was lost cannot be repeated.
Task<> repeat_failback(Simulation& simulation) {
  while (!co_await simulation.deployment.execute("failback")) {
    co_await simulation.sleep(kRetryInterval);
    if (simulation.deployment.get_spec().serving_site() == pb::SERVING_SITE_SOURCE) break;
  }
}

// Fenced splitters may hold requests without limit, so their clients are abandoned instead of drained.
Task<> fail_back(Simulation& simulation, Workload& recovery_workload) {
  simulation.production_history = nullptr;
  simulation.workload.reset();
  if (simulation.random.draw_boolean()) co_await recovery_workload.disconnect();
  TaskScope scope;
  scope.spawn(repeat_failback(simulation));
  co_await simulation.sleep_up_to(2s);
  co_await recovery_workload.disconnect();
  co_await scope.wait_until_empty();
}

}  // namespace

Task<> roll_back(Simulation& simulation) {
  const std::optional<OpenImage> target = co_await open_restore_target(simulation);
  if (!target) co_return;
  simulation.may_requests_stall = true;
  co_await simulation.workload->pause();
  // No client writes until the rollback has finished, so the history can record it in advance.
  simulation.checker.begin_restore();
  simulation.get_history().record_restore(target->content);
  simulation.production_history = nullptr;
  co_await simulation.deployment.execute_until_success("rollback", {{"at", format_gsn(target->point)}});
  simulation.checker.end_restore();
  check_restored_volumes(simulation.read_production(), target->content, "rollback");
  simulation.production_history = &simulation.get_history();
  TIDEMARK_PROBE("simulation_rollback_checked");
  co_await simulation.checker.close_image(target->id);
  simulation.workload->resume();
}

Task<> fail_over_and_back(Simulation& simulation) {
  // Every volume must be part of the new history, and a point must exist.
  if (simulation.protected_volumes.size() < simulation.settings.volumes.size()) co_return;
  if (!co_await simulation.checker.draw_offered_point()) co_return;
  std::optional<OpenImage> target;
  if (simulation.random.draw_boolean(0.3)) target = co_await open_restore_target(simulation);
  const bool is_planned = !target && simulation.random.draw_boolean(0.2);
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  const History& old_history = simulation.get_history();
  const uint32_t generation = simulation.deployment.get_spec().generation() + 1;
  simulation.checker.set_history(generation, nullptr);
  std::vector<UndoGuard> disaster = is_planned ? std::vector<UndoGuard>() : begin_disaster(simulation);
  co_await simulation.sleep_up_to(500ms);
  FailoverResult result = co_await fail_over(simulation, std::move(target), is_planned);
  if (result.is_latest) old_history.check_image(result.base, result.window, "the failover image");

  History& history = simulation.add_history(result.base);
  simulation.checker.set_history(generation, &history);
  const auto workload = simulation.create_workload(history, {.name = "the failed-over group",
                                                             .volumes = simulation.protected_volumes,
                                                             .connect =
                                                                 [&](const VolumeLayout& layout) {
                                                                   return connect_to_failed_over_volume(
                                                                       simulation.deployment, layout.name);
                                                                 },
                                                             .worker_count = simulation.settings.worker_count});
  workload->set_heavy(true);
  workload->resume();
  co_await simulation.sleep_up_to(2s);
  disaster.clear();
  co_await simulation.sleep_up_to(1s);
  // P1: this includes what the old production acknowledged synchronously after the failover.
  if (result.is_latest) {
    result.window.first = std::max(result.window.first, simulation.workload->get_last_synchronous_tick());
    old_history.check_image(result.base, result.window, "the failover image, which needs every synchronous write,");
  }

  co_await fail_back(simulation, *workload);
  const Image production = simulation.read_production();
  const Tick now = simulation.counter.take_tick();
  history.check_image(production, {now, now}, "production after the failback");
  history.record_restore(production);
  TIDEMARK_PROBE("simulation_failback_checked");
  simulation.create_production_workload();
  simulation.workload->resume();
  if (simulation.is_synchronous) co_await set_mode(simulation, true);
}

}  // namespace tidemark::simulation
