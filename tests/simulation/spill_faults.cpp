#include "simulation/spill_faults.h"

#include "base/log.h"
#include "simulation/fault_choices.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

std::string get_spill_directory() { return Node::kDataDirectory + "/spill"; }

std::vector<std::string> list_spill_files(Node& host) {
  std::vector<std::string> paths = host.get_disk().list_files("/");
  std::erase_if(paths, [](const std::string& path) { return !path.contains(get_spill_directory()); });
  return paths;
}

// A concurrent disk fault may prevent the damage.
void damage_spill_file(Simulation& simulation, Node& host) {
  SeededRandom& random = simulation.random;
  const std::vector<std::string> paths = list_spill_files(host);
  if (paths.empty()) return;
  const std::string& path = random.draw_element(paths);
  const uint64_t size_bytes = host.get_disk().get_content(path).get_size();
  spdlog::info("simulation_spill_damaged node={} path={}", host.get_name(), path);
  TIDEMARK_PROBE("simulation_spill_damaged");
  if (size_bytes == 0 || random.draw_boolean(0.25)) {
    std::ignore = host.get_disk().remove_path(path);
  } else if (random.draw_boolean(0.7)) {
    host.get_disk().flip_bit(path, random.draw_below(size_bytes), random.draw_below(8));
  } else if (const auto file = host.get_disk().open_file(path, OpenMode::kExisting)) {
    std::ignore = (*file)->resize(random.draw_below(size_bytes));
  }
}

Task<> cut_link_for(Simulation& simulation, Duration duration) {
  const UndoGuard partition = partition_network(simulation, "source", "recovery");
  co_await simulation.sleep(duration);
}

}  // namespace

Task<> restart_with_spill(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  Node& host = draw_node(simulation, simulation.deployment.list_hosts());
  TaskScope link_cut;
  link_cut.spawn(cut_link_for(simulation, random.draw_duration(1s, 12s)));
  MemoryFileSystem::Snapshot earlier_spill;
  do {
    co_await simulation.sleep_up_to(3s);
    const UndoGuard outage = co_await host.stop_cleanly();
    // The model checks each end of a daemon in a later turn.
    co_await simulation.sleep(1ms);
    if (random.draw_boolean(0.2)) host.crash(CrashKind::kPowerLoss).reset();
    if (random.draw_boolean(0.15)) damage_spill_file(simulation, host);
    if (!list_spill_files(host).empty()) {
      const auto stale_spill = std::exchange(earlier_spill, host.get_disk().take_snapshot(get_spill_directory()));
      if (stale_spill && random.draw_boolean(0.25)) {
        TIDEMARK_PROBE("simulation_stale_spill_restored");
        host.get_disk().restore_snapshot(get_spill_directory(), stale_spill);
      }
    }
    co_await simulation.sleep_up_to(300ms);
  } while (random.draw_boolean());
  co_await link_cut.wait_until_empty();
}

Task<> impair_spill_disk(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  Node& host = draw_node(simulation, simulation.deployment.list_hosts());
  MemoryFileSystem& disk = host.get_disk();
  TaskScope link_cut;
  link_cut.spawn(cut_link_for(simulation, random.draw_duration(1s, 6s)));
  co_await simulation.sleep_up_to(4s);
  const auto kind = random.draw_choice<std::string>({"damaged", "failing", "slow", "full"});
  spdlog::info("simulation_spill_disk_impaired node={} kind={}", host.get_name(), kind);
  if (kind == "damaged") {
    damage_spill_file(simulation, host);
  } else if (kind == "failing") {
    disk.set_faults({.read_error_probability = random.draw_choice({0.0, 0.2, 1.0}),
                     .write_error_probability = random.draw_choice({0.0, 0.2, 1.0}),
                     .sync_error_probability = random.draw_choice({0.0, 0.5}),
                     .path_prefix = get_spill_directory()});
    co_await simulation.sleep_up_to(6s);
    disk.set_faults({});
  } else if (kind == "slow") {
    simulation.may_requests_stall = true;
    host.set_job_delays({.maximum_delay = 20ms, .stall_probability = 0.1, .maximum_stall = 2s});
    co_await simulation.sleep_up_to(6s);
    host.set_job_delays(simulation.deployment.get_normal_job_delays());
  } else {
    simulation.may_requests_fail = simulation.may_requests_stall = true;
    disk.set_capacity(disk.get_used_bytes() + random.draw_below(disk.get_used_bytes() / 8 + 1));
    co_await simulation.sleep_up_to(6s);
    disk.set_capacity(std::nullopt);
  }
  co_await link_cut.wait_until_empty();
}

}  // namespace tidemark::simulation
