#include "simulation/old_volume_workflow.h"

#include "simulation/host_files.h"

namespace tidemark::simulation {
namespace {

Task<> accept_old_volume(Simulation& simulation, const VolumeLayout& layout) {
  Node& host = simulation.deployment.get_node(layout.host);
  co_await simulation.sleep_up_to(2s);
  // A disk without contrary evidence is served until it is compared. No point may hold its content meanwhile.
  co_await simulation.deployment.wait_for_status(Site::kSource, [&layout](const Json& status) {
    // A concurrent fault can remove the disk, and that refusal ends with its return.
    return is_volume_refused(status, layout.name) && !status.at("reasons").dump().contains("the file is missing");
  });
  bool is_served = (co_await VolumeConnection::open(host, layout.name, layout)).has_value();
  TIDEMARK_CHECK(!is_served, "the old disk of volume={} is served", layout.name);
  const bool keeps_production = simulation.random.draw_boolean();
  simulation.checker.begin_restore();
  if (keeps_production)
    simulation.get_history().record_restore({{layout.name, simulation.deployment.read_production(layout)}});
  const Json arguments = {{"volume", layout.name}, {"keep", keeps_production ? "production" : "recovery"}};
  // A choice whose result was lost cannot be repeated.
  while (!is_served && !co_await simulation.deployment.execute("volume.accept", arguments)) {
    co_await simulation.sleep(kRetryInterval);
    is_served = (co_await VolumeConnection::open(host, layout.name, layout)).has_value();
  }
  co_await simulation.workload->read_volumes();
  co_await simulation.create_bookmark();
  simulation.checker.end_restore();
}

}  // namespace

Task<> write_until_content_differs(Simulation& simulation, const VolumeLayout& layout, VolumeImage old_content) {
  do {
    co_await simulation.workload->write_every_volume();
    co_await simulation.workload->pause();
  } while (simulation.deployment.read_production(layout) == old_content);
}

Task<bool> restore_old_volume(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  const MemoryFileSystem::Snapshot old_volume = host.get_disk().take_snapshot(path);
  const VolumeImage old_content = simulation.deployment.read_production(layout);
  co_await simulation.workload->disconnect();
  co_await write_until_content_differs(simulation, layout, old_content);
  co_await simulation.create_bookmark();
  // A refusal withdraws the points of a comparison that has not ended, and a stop before the volume is open records no
  // evidence of its marked blocks. The scenario operator_sequence checks both cases.
  const auto is_being_compared = [&host](const VolumeLayout& other) {
    return other.host == host.get_name() &&
           read_volume_state(host.get_disk(), other).trust().baseline() == pb::VolumeState::Trust::BASELINE_PROVISIONAL;
  };
  while (std::ranges::any_of(simulation.settings.volumes, is_being_compared)) co_await simulation.sleep(kRetryInterval);
  const UndoGuard outage = co_await host.stop_cleanly();
  if (!host.has_stopped_cleanly() || !read_volume_state(host.get_disk(), layout).has_clean_stop() ||
      std::ranges::any_of(simulation.settings.volumes, is_being_compared))
    co_return false;
  co_await simulation.sleep(1ms);
  TIDEMARK_PROBE("simulation_volume_replaced");
  simulation.overwritten_volumes = {layout.name};
  host.get_disk().restore_snapshot(path, old_volume);
  co_return true;
}

Task<> recover_from_old_volume(Simulation& simulation) {
  if (co_await restore_old_volume(simulation))
    co_await accept_old_volume(simulation, simulation.settings.volumes.front());
  simulation.overwritten_volumes.clear();
  simulation.workload->resume();
}

}  // namespace tidemark::simulation
