#include "simulation/late_command_scenario.h"

#include "protocol/host.pb.h"

namespace tidemark::simulation {
namespace {

// Longer than an appliance repeats a command for a caller that has sent no base revision.
constexpr Duration kCommandDelay = 3s;

AdminRequest make_request(const Simulation& simulation, std::string operation, Json arguments = Json::object()) {
  arguments["group"] = simulation.settings.group_name;
  return {std::move(operation), std::move(arguments), "operator"};
}

Task<Node*> find_appliance(Deployment& deployment, Site site, bool is_coordinator) {
  const Json result = co_await deployment.execute_until_success("appliance.list", {{"site", get_site_name(site)}});
  const Json& appliance = *std::ranges::find_if(
      result.at("appliances"), [&](const Json& entry) { return (entry.at("group_count") != 0) == is_coordinator; });
  co_return &deployment.get_node(appliance.at("name"));
}

Task<> expect_failure(Node& node, AdminRequest request, ErrorCode code) {
  const Result<Json> result = co_await node.execute(request);
  TIDEMARK_CHECK(has_error_code(result, code), "the late operation={} returned {}", request.operation,
                 result ? result->dump() : result.error().message);
}

Task<> expect_success(Node& node, AdminRequest request) {
  const Result<Json> result = co_await node.execute(request);
  TIDEMARK_CHECK(result.has_value(), "operation={} failed: {}", request.operation, result.error().message);
}

// Holds `late_request` between its receiver and the coordinator while `later_request` runs.
Task<> overtake_command(Simulation& simulation, AdminRequest late_request, AdminRequest later_request) {
  Deployment& deployment = simulation.deployment;
  const Site site = *find_admin_operation(late_request.operation)->site;
  Node& coordinator = *co_await find_appliance(deployment, site, true);
  Node& receiver = *co_await find_appliance(deployment, site, false);
  TaskScope scope;
  {
    const CallDelay delay(deployment.get_calls(), {get_method_id<pb::RunAdminOperation>(), receiver.get_name()});
    scope.spawn(expect_failure(receiver, std::move(late_request), ErrorCode::kConflict));
    co_await simulation.sleep(kCommandDelay);
    TIDEMARK_CHECK(delay.get_held_count() == 1, "held_count={} requests are delayed", delay.get_held_count());
    co_await expect_success(coordinator, std::move(later_request));
  }
  co_await scope.wait_until_empty();
}

// The change to asynchronous mode has been accepted, and waits for a report from each host.
Task<> overtake_waiting_mode_change(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  Node& coordinator = *co_await find_appliance(deployment, Site::kSource, true);
  TaskScope scope;
  {
    const CallDelay reports(deployment.get_calls(), {get_method_id<pb::SyncHost>()});
    co_await simulation.sleep(10ms);
    scope.spawn(expect_failure(coordinator, make_request(simulation, "group.set_mode", {{"mode", "async"}}),
                               ErrorCode::kFailedPrecondition));
    co_await simulation.sleep(200ms);
    co_await expect_success(coordinator, make_request(simulation, "group.set_mode", {{"mode", "sync"}}));
  }
  co_await scope.wait_until_empty();
  const Json status = (co_await deployment.get_status(Site::kSource)).value();
  TIDEMARK_CHECK(status.at("mode") == "sync", "a late command left mode={}", status.at("mode").dump());
}

}  // namespace

void configure_late_commands(Settings& settings, SeededRandom& random) {
  settings = {};
  set_host_count(settings, random, 2);
}

Task<> delay_commands(Simulation& simulation) {
  const auto make = [&](std::string operation, Json arguments = Json::object()) {
    return make_request(simulation, std::move(operation), std::move(arguments));
  };
  co_await simulation.wait_until_healthy();
  const AdminRequest resume = make("group.resume");
  const AdminRequest create_bookmark = make("bookmark.create", {{"name", "kept"}});
  const std::vector<std::pair<AdminRequest, AdminRequest>> pairs = {
      {make("group.pause"), resume},
      {make("group.update", {{"lag_limit", "7s"}}), make("group.update", {{"lag_limit", "5s"}})},
      {make("bookmark.delete", {{"name", "kept"}}), create_bookmark},
      {make("bookmark.create", {{"name", "late"}}), make("bookmark.delete", {{"name", "kept"}})},
      {make("volume.remove", {{"volume", simulation.settings.volumes.back().name}}), resume},
      {make("rollback", {{"at", "latest"}}), resume},
      {make("failover"), resume},
      {make("group.delete"), resume},
      {make("group.set_mode", {{"mode", "async"}}), make("group.set_mode", {{"mode", "sync"}})},
  };
  for (const auto& [late_request, later_request] : pairs) {
    co_await overtake_command(simulation, late_request, later_request);
  }
  simulation.is_synchronous = true;
  TIDEMARK_CHECK(!simulation.deployment.get_spec().settings().is_paused(), "a late command paused the group");
  co_await overtake_waiting_mode_change(simulation);
}

}  // namespace tidemark::simulation
