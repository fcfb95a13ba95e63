#include "simulation/workflows.h"

#include "base/log.h"
#include "control/catalog/record_reader.h"
#include "control/catalog/site_epoch.h"
#include "control/pending_bookmark.h"
#include "simulation/bookmark_workflows.h"
#include "simulation/faults.h"
#include "simulation/host_identity_workflows.h"
#include "simulation/old_volume_workflow.h"
#include "simulation/restore_workflows.h"

namespace tidemark::simulation {
namespace {

Task<bool> exercise_image(Simulation& simulation, Workload& workload) {
  workload.set_heavy(true);
  workload.resume();
  co_await simulation.sleep_up_to(5s);
  co_await workload.pause();
  co_await workload.read_volumes();
  co_return true;
}

Task<bool> wait_for_revocation(Simulation& simulation, std::string image_id, std::string volume) {
  while (!has_error_code(co_await simulation.checker.connect_to_image(image_id, volume), ErrorCode::kNotFound)) {
    co_await simulation.sleep(2s);
  }
  co_return false;
}

// P5: a test image keeps its own writes, and its point does not get them.
Task<> write_to_test_image(Simulation& simulation) {
  PointChecker& checker = simulation.checker;
  const std::optional<Gsn> point = co_await checker.draw_offered_point();
  const std::optional<OpenImage> image = co_await checker.open_image(point ? format_gsn(*point) : "latest");
  if (!image) co_return;
  History history(simulation.counter, simulation.settings.volumes, image->content);
  const auto workload = simulation.create_workload(
      history,
      {.name = "image=" + image->id, .volumes = list_keys(image->content), .connect = [&](const VolumeLayout& layout) {
         return checker.connect_to_image(image->id, layout.name);
       }});
  if (co_await wait_for_first(exercise_image(simulation, *workload),
                              wait_for_revocation(simulation, image->id, image->content.begin()->first))) {
    const bool is_offered = (co_await checker.check_point(format_gsn(image->point))).has_value();
    TIDEMARK_CHECK(is_offered || simulation.deployment.may_have_lost_images(), "pinned point={} is not offered",
                   image->point);
  }
  co_await checker.close_image(image->id);
}

Task<> check_bookmark(Simulation& simulation) {
  const bool is_held = simulation.random.draw_boolean();
  const Gsn point = co_await simulation.create_bookmark(is_held ? Json{{"hold", "1h"}} : Json::object());
  co_await simulation.sleep_up_to(1s);
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(point))).has_value();
  TIDEMARK_CHECK(is_offered || !is_held, "the held bookmark at point={} is not offered", point);
}

Task<> toggle_mode(Simulation& simulation) { return set_mode(simulation, !simulation.is_synchronous); }

Task<> start_verify(Simulation& simulation) { std::ignore = co_await simulation.deployment.execute("verify"); }

Task<> verify_under_load(Simulation& simulation) {
  if (simulation.random.draw_boolean()) {
    TaskScope cancelled_verify;
    cancelled_verify.spawn(start_verify(simulation));
    co_await simulation.sleep_up_to(200ms);
    co_await simulation.deployment.execute_until_success("verify", {{"cancel", "true"}});
  }
  const bool is_equal = co_await simulation.run_verify();
  TIDEMARK_CHECK(is_equal, "verify reports a false mismatch");
}

Task<> pause_replication(Simulation& simulation) {
  if (simulation.is_synchronous) co_return;
  for (Result<Json> result; !(result = co_await simulation.deployment.execute("group.pause"));) {
    // The group may have returned to synchronous mode.
    if (simulation.has_lost_etcd && result.error().code == ErrorCode::kFailedPrecondition) break;
    co_await simulation.sleep(kRetryInterval);
  }
  co_await simulation.sleep_up_to(3s);
  co_await simulation.deployment.execute_until_success("group.resume");
}

// Two points from before a change of the volumes. The second one is often still in a backlog.
struct EarlierPoints {
  Gsn offered;
  std::optional<Gsn> granted;
};

Task<EarlierPoints> create_earlier_points(Simulation& simulation) {
  EarlierPoints points{.offered = co_await simulation.create_bookmark()};
  const UndoGuard partition = partition_network(simulation, "source", "recovery");
  co_await simulation.sleep_up_to(1s);
  const Result<Json> grant = co_await simulation.deployment.execute(kCurrentPointOperation, {{"site", "source"}});
  if (grant) points.granted = get_point(grant->at("point"));
  co_return points;
}

// Call it once a point after the change is offered.
Task<> check_earlier_points(Simulation& simulation, EarlierPoints points) {
  if (!points.granted) co_return;
  const std::optional<OpenImage> offered = co_await simulation.checker.check_point(format_gsn(points.offered));
  const std::optional<OpenImage> granted = co_await simulation.checker.check_point(format_gsn(*points.granted));
  // A restored etcd can grant the GSN again after the change.
  if (!offered || !granted || std::ranges::any_of(simulation.list_groups(), &Simulation::has_lost_etcd)) co_return;
  const auto has_same_size = [](const auto& first, const auto& second) {
    return first.first == second.first && first.second.size() == second.second.size();
  };
  TIDEMARK_CHECK(std::ranges::equal(offered->content, granted->content, has_same_size),
                 "a later command has changed the volumes or sizes of point={}", *points.granted);
  TIDEMARK_PROBE("simulation_point_before_volume_change_checked");
}

Task<> remove_volume(Simulation& simulation) {
  const std::string& name = simulation.settings.volumes.back().name;
  if (simulation.protected_volumes.size() == 1 || simulation.protected_volumes.erase(name) == 0) co_return;
  const EarlierPoints points = co_await create_earlier_points(simulation);
  simulation.add_protected_volumes(get_next_gsn(points.offered), {});
  while (simulation.deployment.is_protected(name)) {
    std::ignore = co_await simulation.deployment.execute("volume.remove", {{"volume", name}});
    co_await simulation.sleep(kRetryInterval);
  }
  simulation.oldest_restorable_point = co_await simulation.create_bookmark();
  co_await check_earlier_points(simulation, points);
}

Task<> add_volume(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.back();
  if (simulation.protected_volumes.contains(layout.name)) co_return;
  const Json arguments = {{"volumes", {layout.host + ":" + layout.name}}};
  const EarlierPoints points = co_await create_earlier_points(simulation);

  // An addition whose result was lost cannot be repeated.
  while (!co_await simulation.deployment.execute("volume.add", arguments) &&
         !simulation.deployment.is_protected(layout.name)) {
    co_await simulation.sleep(kRetryInterval);
  }
  simulation.oldest_restorable_point = co_await simulation.create_bookmark();
  simulation.add_protected_volumes(simulation.oldest_restorable_point, {layout.name});
  co_await check_earlier_points(simulation, points);
}

Task<> grow_volume(Simulation& simulation) {
  const VolumeLayout& layout =
      simulation.deployment.get_layout(simulation.random.draw_element(simulation.protected_volumes));
  const Json arguments = {{"volume", layout.name}, {"size", std::to_string(layout.grown_size_bytes)}};
  const EarlierPoints points = co_await create_earlier_points(simulation);
  co_await simulation.deployment.execute_until_success("volume.grow", arguments);
  simulation.oldest_restorable_point = co_await simulation.create_bookmark();
  co_await check_earlier_points(simulation, points);
}

Task<> discard_backlog(Simulation& simulation) {
  const UndoGuard partition = partition_network(simulation, "source", "recovery");
  co_await simulation.sleep_up_to(3s);
  std::ignore = co_await run_with_timeout(simulation.deployment.get_runtime(), 5s,
                                          simulation.deployment.execute("group.discard_backlog"));
}

bool has_recovered_site(Simulation& simulation) {
  const StoreSnapshot snapshot = simulation.deployment.read_recovery_data(kSiteRecordKey);
  return RecordReader(snapshot).read_value<pb::SiteRecord>(kSiteRecordKey).epoch() != 0;
}

Task<> drain_appliance(Simulation& simulation) {
  const Site site = simulation.random.draw_choice({Site::kSource, Site::kRecovery});
  const std::vector<Node*> nodes = simulation.deployment.list_appliances(site);
  if (nodes.size() <= (site == Site::kSource ? 1 : simulation.settings.journal_copies)) co_return;
  Json arguments = {{"appliance", simulation.random.draw_element(nodes)->get_name()}, {"site", get_site_name(site)}};
  while (true) {
    const Result<Json> result = co_await simulation.deployment.execute("appliance.drain", arguments);
    if (result) break;
    co_await simulation.sleep(kRetryInterval);
    const bool has_lost_etcd = site == Site::kSource ? simulation.has_lost_etcd : has_recovered_site(simulation);
    if (!has_lost_etcd || !has_error_code(result, ErrorCode::kFailedPrecondition)) continue;
    // A restored etcd or a saved site record can have a drain that was undone later.
    for (const Node* node : nodes) {
      const Json undo_arguments = {{"appliance", node->get_name()}, {"site", get_site_name(site)}, {"undo", "true"}};
      co_await simulation.deployment.execute_until_success("appliance.drain", undo_arguments);
    }
  }
  co_await simulation.sleep_up_to(3s);
  arguments["undo"] = "true";
  // A recovery etcd that is temporarily empty accepts the command, and then returns without it.
  const auto is_still_draining = [&] {
    const std::string key = kAppliancePrefix + arguments.at("appliance").get<std::string>();
    const StoreSnapshot snapshot = simulation.deployment.read_recovery_data(key);
    return RecordReader(snapshot).read_value<pb::ApplianceRecord>(key).is_draining();
  };
  while (true) {
    co_await simulation.deployment.execute_until_success("appliance.drain", arguments);
    if (!is_still_draining()) break;
    co_await simulation.sleep(kRetryInterval);
  }
}

// Changes settings for a few seconds. The lag limit stays, because the checks depend on it.
Task<> update_settings(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  // Fewer copies during the recovery from a data loss would be a double fault.
  const Semaphore::Reservation lock = co_await simulation.data_loss_lock.acquire();
  const Json arguments = {
      {"journal_copies", std::to_string(random.draw_between(1, simulation.settings.recovery_appliance_count))},
      {"journal_size", random.draw_boolean() ? "1MiB" : "100GiB"},
      {"retention", random.draw_boolean() ? "1s" : "1h"},
      {"bandwidth_limit", random.draw_boolean() ? "1MB/s" : "100MB/s"},
      {"compression", random.draw_boolean() ? "zstd" : "lz4"}};
  co_await simulation.deployment.execute_until_success("group.update", arguments);
  co_await simulation.sleep_up_to(3s);
  co_await simulation.deployment.execute_until_success(
      "group.update", {{"journal_copies", std::to_string(simulation.settings.journal_copies)},
                       {"bandwidth_limit", random.draw_boolean() ? "0" : "100MB/s"}});
}

const std::map<std::string, Task<> (*)(Simulation&)>& get_workflows() {
  static const std::map<std::string, Task<> (*)(Simulation&)> workflows = {
      {"add_volume", add_volume},
      {"application_bookmark", check_application_bookmark},
      {"bookmark", check_bookmark},
      {"expiring_image", check_image_expiry},
      {"group_bookmark", check_group_bookmark},
      {"discard_backlog", discard_backlog},
      {"drain", drain_appliance},
      {"failover", fail_over_and_back},
      {"grow_volume", grow_volume},
      {"image", write_to_test_image},
      {"mode", toggle_mode},
      {"old_volume", recover_from_old_volume},
      {"pause", pause_replication},
      {"remove_volume", remove_volume},
      {"rollback", roll_back},
      {"verify", verify_under_load},
      {"update", update_settings},
      {"clone_host", run_cloned_host},
      {"rename_host", run_renamed_host},
  };
  return workflows;
}

}  // namespace

NameSet list_workflow_names() { return list_keys(get_workflows()); }

Task<> run_workflow(Simulation& simulation, const std::string& name) {
  spdlog::info("simulation_workflow name={}", name);
  return get_workflows().at(name)(simulation);
}

bool is_concurrent_workflow(const std::string& name) { return name == "image"; }

Task<> set_mode(Simulation& simulation, bool is_synchronous) {
  simulation.may_requests_stall = true;
  simulation.workload->set_synchronous(false);
  const Json arguments = {{"mode", is_synchronous ? "sync" : "async"}, {"timeout", "10s"}};
  // The result is sync_pending if a host has restarted meanwhile.
  while ((co_await simulation.deployment.execute_until_success("group.set_mode", arguments)).at("mode") !=
         arguments.at("mode")) {
    co_await simulation.sleep(kRetryInterval);
  }
  simulation.is_synchronous = is_synchronous;
  simulation.workload->set_synchronous(is_synchronous);
}

}  // namespace tidemark::simulation
