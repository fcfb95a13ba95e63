#include "simulation/command_guard_scenario.h"

namespace tidemark::simulation {
namespace {

Task<> expect_refusal(Deployment& deployment, std::string operation, Json arguments) {
  arguments[kForceArgument] = "false";
  const uint64_t revision = deployment.get_spec().history().generation_revision();
  const Result<Json> result = co_await deployment.execute(operation, arguments);
  TIDEMARK_CHECK(!result && result.error().message.contains("client_count=") && !deployment.get_spec().is_quiesced() &&
                     deployment.get_spec().history().generation_revision() == revision,
                 "operation={} with a connected client returned {}", operation,
                 result ? result->dump() : result.error().message);
}

Task<Json> expect_success(Deployment& deployment, std::string operation, Json arguments) {
  arguments[kForceArgument] = "false";
  const Result<Json> result = co_await deployment.execute(operation, arguments);
  TIDEMARK_CHECK(result.has_value(), "operation={} failed without a client: {}", operation, result.error().message);
  co_return *result;
}

Task<> check_export_guard(Deployment& deployment, std::string operation, Json arguments, Json volume) {
  auto connection = (co_await deployment.open_volume(volume)).value();
  co_await expect_refusal(deployment, operation, arguments);
  connection.reset();
  co_await expect_success(deployment, operation, arguments);
}

}  // namespace

Task<> guard_connected_clients(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  const Json image = co_await deployment.execute_until_success("image.open", {{"at", "latest"}});
  co_await check_export_guard(deployment, "image.close", {{"image", image.at("image")}}, image.at("volumes").front());

  const Json planned = {{"planned", "true"}};
  // The workload's own clients disconnect at random.
  const VolumeLayout& layout = deployment.get_layout(*simulation.protected_volumes.begin());
  auto connection = (co_await VolumeConnection::open(deployment.get_node(layout.host), layout.name, layout)).value();
  co_await expect_refusal(deployment, "failover", planned);
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->disconnect();
  connection.reset();
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  simulation.checker.set_history(1, &simulation.add_history(simulation.read_production()));
  const Json failover = co_await expect_success(deployment, "failover", planned);
  co_await check_export_guard(deployment, "failover", {{"at", failover.at("point")}}, failover.at("volumes").back());

  co_await deployment.execute_until_success("failback");
  simulation.checker.set_history(deployment.get_spec().generation(),
                                 &simulation.add_history(simulation.read_production()));
  simulation.create_production_workload();
}

}  // namespace tidemark::simulation
