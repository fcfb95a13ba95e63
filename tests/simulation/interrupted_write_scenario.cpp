#include "simulation/interrupted_write_scenario.h"

#include "base/log.h"
#include "simulation/fault_choices.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

constexpr int kTrialCount = 5;

class InterruptedWriter {
 public:
  InterruptedWriter(Simulation& simulation, History& history, Workload::Connector connect)
      : simulation_(simulation), history_(history), connect_(std::move(connect)) {}

  Task<> run_trials() {
    for (int count = 0; count < kTrialCount; ++count) co_await run_trial();
  }

 private:
  using ConnectionPointer = std::shared_ptr<VolumeConnection>;

  Task<> run_trial() {
    SeededRandom& random = simulation_.random;
    layout_ = &random.draw_element(simulation_.settings.volumes);
    cells_ = {random.draw_below(VolumeLayout::kCellsPerBlock), random.draw_between(1, VolumeLayout::kCellsPerBlock)};
    const ConnectionPointer first = co_await open_connection();
    if (random.draw_boolean(0.7)) co_await attempt_write(first);
    TaskScope scope;
    for (uint64_t count = random.draw_between(1, 3); count > 0; --count) scope.spawn(attempt_write(first));
    co_await simulation_.sleep_up_to(random.draw_choice<Duration>(
        {10us, 4 * simulation_.settings.maximum_job_delay + 4 * simulation_.settings.local_jitter}));
    scope.spawn(interrupt_appliance());
    if (random.draw_boolean()) {
      spdlog::info("simulation_connection_closed volume={}", layout_->name);
      first->close();
    }
    co_await read_until_success();
    while (!co_await write_cells(co_await open_connection())) co_await simulation_.sleep(kRetryInterval);
    co_await read_until_success();
    co_await scope.wait_until_empty();
    co_await simulation_.sleep_up_to(3s);
    co_await read_until_success();
  }

  Task<> interrupt_appliance() {
    Node& node = draw_recovery_appliance(simulation_);
    const uint64_t kind = simulation_.random.draw_below(6);
    const UndoGuard fault =
        kind < 3    ? node.suspend()
        : kind == 3 ? partition_network(simulation_, node.get_name(), "*")
        : kind == 4 ? partition_network(simulation_, node.get_name(), draw_recovery_appliance(simulation_).get_name())
                    : node.crash(CrashKind::kKill);
    co_await simulation_.sleep_up_to(simulation_.random.draw_choice<Duration>({300ms, 4s, 12s}));
  }

  Task<ConnectionPointer> open_connection() {
    while (true) {
      auto connection =
          co_await run_with_timeout(simulation_.deployment.get_runtime(), kRetryInterval, connect_(*layout_));
      if (connection) co_return std::move(*connection);
      co_await simulation_.sleep_up_to(kRetryInterval);
    }
  }

  Task<> attempt_write(ConnectionPointer connection) { std::ignore = co_await write_cells(std::move(connection)); }

  Task<Status> write_cells(ConnectionPointer connection) {
    const WriteId id = simulation_.counter.take_write_id();
    const History::OperationIndex index = history_.begin_write(layout_->name, cells_, id);
    spdlog::info("simulation_write write={} {}", id, connection->get_description());
    const Status status = co_await connection->write_cells(cells_, id, true);
    spdlog::info("simulation_write_{} write={}", status ? "acknowledged" : "failed", id);
    status ? history_.acknowledge_write(index, true) : history_.fail_write(index);
    co_return status;
  }

  Task<> read_until_success() {
    while (true) {
      const ConnectionPointer connection = co_await open_connection();
      const Tick issue_tick = simulation_.counter.take_tick();
      if (const Result<VolumeImage> content = co_await connection->read_cells(cells_)) {
        history_.record_read(layout_->name, cells_.first, *content, {issue_tick, simulation_.counter.take_tick()},
                             connection->get_description());
        co_return;
      }
      co_await simulation_.sleep(kRetryInterval);
    }
  }

  Simulation& simulation_;
  History& history_;
  Workload::Connector connect_;
  const VolumeLayout* layout_ = nullptr;
  CellRange cells_;
};

// Every appliance serves the exports of `volumes`, so a client needs no coordinator to reconnect.
Workload::Connector make_connector(Deployment& deployment, Json volumes) {
  return [&deployment, volumes = std::move(volumes)](const VolumeLayout& layout) {
    const auto has_name = [&layout](const Json& volume) { return volume.at("name") == layout.name; };
    return deployment.open_volume(*std::ranges::find_if(volumes, has_name));
  };
}

Task<> interrupt_image_writes(Simulation& simulation) {
  const Json image = co_await simulation.deployment.execute_until_success("image.open", {{"at", "latest"}});
  const Image base = (co_await simulation.deployment.read_volumes(image.at("volumes"))).value();
  History history(simulation.counter, simulation.settings.volumes, base);
  co_await InterruptedWriter(simulation, history, make_connector(simulation.deployment, image.at("volumes")))
      .run_trials();
  co_await simulation.checker.close_image(image.at("image"));
}

Task<> interrupt_failed_over_writes(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.workload->pause();
  // A planned failover continues the history of production.
  const Json failover = co_await deployment.execute_until_success("failover", {{"planned", "true"}});
  History& history = simulation.get_history();
  co_await InterruptedWriter(simulation, history, make_connector(deployment, failover.at("volumes"))).run_trials();
  while (deployment.get_spec().serving_site() != pb::SERVING_SITE_SOURCE && !co_await deployment.execute("failback")) {
    co_await simulation.sleep(kRetryInterval);
  }
  co_await simulation.workload->read_volumes();
  simulation.workload->resume();
}

}  // namespace

void configure_interrupted_writes(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count);
  settings.recovery_appliance_count = random.draw_between(2, 3);
  settings.journal_copies = random.draw_between(2, settings.recovery_appliance_count);
  settings.reconnect_probability = 0.001;
}

Task<> interrupt_export_writes(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  co_await (simulation.random.draw_boolean() ? interrupt_image_writes(simulation)
                                             : interrupt_failed_over_writes(simulation));
}

}  // namespace tidemark::simulation
