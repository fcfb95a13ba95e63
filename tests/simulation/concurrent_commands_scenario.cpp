#include "simulation/concurrent_commands_scenario.h"

#include "protocol/group_spec.h"
#include "simulation/random_schedule.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

constexpr size_t kOperatorCount = 3;

struct Command {
  std::string operation;
  Json arguments = Json::object();
};

Command draw_command(Simulation& simulation, Gsn offered_point) {
  SeededRandom& random = simulation.random;
  const VolumeLayout& layout = random.draw_element(simulation.settings.volumes);
  const VolumeLayout& last_layout = simulation.settings.volumes.back();
  const std::string point = format_gsn(offered_point);
  const std::vector<Command> commands = {
      {"failover"},
      {"failover", {{"at", point}}},
      {"failover", {{"planned", "true"}}},
      {"failback"},
      {"failback"},
      {"failback"},
      {"failback", {{"prepare", "true"}}},
      {"rollback", {{"at", point}}},
      {"rollback", {{"at", "latest"}}},
      {"group.pause"},
      {"group.resume"},
      {"group.resume"},
      {"group.set_mode", {{"mode", random.draw_boolean() ? "sync" : "async"}, {"timeout", "3s"}}},
      {"group.update", {{"retention", random.draw_boolean() ? "1s" : "1h"}}},
      {"volume.add", {{"volumes", {last_layout.host + ":" + last_layout.name}}}},
      {"volume.remove", {{"volume", last_layout.name}}},
      {"volume.grow", {{"volume", layout.name}, {"size", std::to_string(layout.grown_size_bytes)}}},
      {"verify"},
  };
  return random.draw_element(commands);
}

// An operator abandons some commands, which then continue on their own.
Task<> run_operator(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  while (true) {
    co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({10ms, 1s, 3s}));
    const Gsn point = (co_await simulation.checker.draw_offered_point()).value_or(Gsn{1, 1});
    const Command command = draw_command(simulation, point);
    const auto timeout = simulation.random.draw_choice<Duration>({50ms, 1s, 10s});
    const Result<Json> result = co_await run_with_timeout(deployment.get_runtime(), timeout,
                                                          deployment.execute(command.operation, command.arguments));
    if (!result) continue;
    TIDEMARK_CHECK(command.arguments.value("at", "") != format_gsn(point) || get_point(result->at("point")) == point,
                   "operation={} at point={} returned {}", command.operation, point, result->dump());
    TIDEMARK_CHECK(command.operation != "verify" || result->at("ok") == true, "verify reports a false mismatch: {}",
                   result->dump());
  }
}

// Each write has its own connection, so that restores find no client most of the time.
Task<> write_volume(Simulation& simulation, const VolumeLayout& layout) {
  Deployment& deployment = simulation.deployment;
  while (true) {
    co_await simulation.sleep_up_to(400ms);
    const auto connection =
        co_await (deployment.get_spec().serving_site() == pb::SERVING_SITE_SOURCE
                      ? VolumeConnection::open(deployment.get_node(layout.host), layout.name, layout)
                      : deployment.open_served_volume(layout.name));
    if (!connection) continue;
    const CellRange cells{simulation.random.draw_below(layout.get_cells_per_region()), 1};
    std::ignore = co_await run_with_timeout(
        deployment.get_runtime(), 1s, (*connection)->write_cells(cells, simulation.counter.take_write_id(), true));
  }
}

// A failover to a point from before a volume's addition leaves it partly overwritten by the restore that it replaces.
Task<> accept_partly_overwritten_volume(Simulation& simulation) {
  const std::string& volume = simulation.settings.volumes.back().name;
  const auto is_partly_overwritten = [&volume](const Json& status) {
    return is_volume_refused(status, volume) && status.at("reasons").dump().contains("begun to overwrite");
  };
  while (true) {
    co_await simulation.deployment.wait_for_status(Site::kSource, is_partly_overwritten);
    const Json arguments = {{"volume", volume}, {"keep", simulation.random.draw_boolean() ? "production" : "recovery"}};
    std::ignore = co_await simulation.deployment.execute("volume.accept", arguments);
    co_await simulation.sleep(kRetryInterval);
  }
}

Task<> return_to_production(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  // An appliance stops repeating an abandoned command after 2 s. A later command of its site then invalidates it.
  co_await simulation.sleep(3s);
  co_await deployment.execute_until_success("group.update", {{"retention", "1h"}});
  while (true) {
    const pb::GroupSpec spec = deployment.get_spec();
    if (spec.serving_site() == pb::SERVING_SITE_SOURCE && !spec.has_restore() && !spec.is_quiesced()) break;
    if (spec.serving_site() == pb::SERVING_SITE_RECOVERY) {
      std::ignore = co_await deployment.execute("failback");
    } else if (spec.serving_site() == pb::SERVING_SITE_NONE && !deployment.get_coordinator_state().has_failover()) {
      std::ignore = co_await deployment.execute("failover");
    }
    co_await simulation.sleep(kRetryInterval);
  }
  co_await deployment.execute_until_success("group.resume");
  TaskScope acceptance;
  acceptance.spawn(accept_partly_overwritten_volume(simulation));
  co_await set_mode(simulation, false);
  co_await simulation.wait_until_healthy();
}

}  // namespace

Task<> run_concurrent_commands(Simulation& simulation) {
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  for (const VolumeLayout& layout : simulation.settings.volumes) simulation.overwritten_volumes.insert(layout.name);
  simulation.checker.set_history(0, nullptr);
  simulation.protected_volumes.clear();
  simulation.add_protected_volumes({}, {});
  {
    TaskScope clients;
    for (size_t count = 0; count < kOperatorCount; ++count) clients.spawn(run_operator(simulation));
    for (const VolumeLayout& layout : simulation.settings.volumes) clients.spawn(write_volume(simulation, layout));
    co_await run_faults_and_checks(simulation);
  }
  co_await return_to_production(simulation);
  // An abandoned write may still be in a splitter.
  co_await simulation.sleep(5s);
  for (const VolumeLayout& layout : simulation.settings.volumes) {
    if (simulation.deployment.is_protected(layout.name)) simulation.protected_volumes.insert(layout.name);
  }
  simulation.add_history(simulation.read_production());
  simulation.create_production_workload();
  simulation.workload->resume();
}

}  // namespace tidemark::simulation
