#include "simulation/stale_volume_scenario.h"

namespace tidemark::simulation {
namespace {

struct Variant {
  CrashKind crash_kind = CrashKind::kKill;
  bool restores_state = false;  // The state file and the write log are put back with the volume.
  bool removes_state = false;
  bool waits_for_commit = false;
  Duration crash_delay{};
  bool is_detectable = true;
};

constexpr auto kVariants = std::to_array<Variant>({
    {},
    {.restores_state = true, .waits_for_commit = true},
    {.removes_state = true, .waits_for_commit = true},
    {.crash_kind = CrashKind::kPowerLoss, .crash_delay = 2s},
    {.crash_kind = CrashKind::kPowerLoss, .restores_state = true, .waits_for_commit = true, .is_detectable = false},
});

using FileCopies = std::map<std::string, MemoryFileSystem::Snapshot>;

FileCopies copy_files(const MemoryFileSystem& disk, const std::string& path, bool includes_state) {
  FileCopies copies{{path, disk.take_snapshot(path)}};
  for (const std::string& state_path : {path + ".tidemark", path + ".tidemark.writes"}) {
    if (includes_state) copies[state_path] = disk.take_snapshot(state_path);
  }
  return copies;
}

Task<> write_first_cell(Simulation& simulation, const VolumeLayout& layout, bool force_unit_access) {
  Node& host = simulation.deployment.get_node(layout.host);
  const auto connection = (co_await VolumeConnection::open(host, layout.name, layout)).value();
  const WriteId id = simulation.counter.take_write_id();
  const History::OperationIndex index = simulation.get_history().begin_write(layout.name, {0, 1}, id);
  (co_await connection->write_cells({0, 1}, id, force_unit_access)).value();
  simulation.get_history().acknowledge_write(index, force_unit_access);
}

// Returns whether the volume was refused, once that is decided.
Task<bool> wait_for_verdict(Simulation& simulation, bool is_refusal_required) {
  while (true) {
    const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, [](const Json&) { return true; });
    if (status.at("reasons").dump().contains("volume accept")) co_return true;
    const Json arguments = {{"name", fmt::format("verdict{}", simulation.counter.take_tick())}, {"timeout", "1s"}};
    if (co_await simulation.deployment.execute("bookmark.create", arguments)) {
      TIDEMARK_CHECK(!is_refusal_required, "the group offers a new point although a stale volume was put back");
      co_return false;
    }
    co_await simulation.sleep(kRetryInterval);
  }
}

}  // namespace

Task<> restore_stale_volume(Simulation& simulation) {
  const Variant& variant = kVariants[simulation.random.draw_below(kVariants.size())];
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
  Gsn good_point = co_await simulation.create_bookmark({{"hold", "1h"}});

  const FileCopies copies = copy_files(host.get_disk(), path, variant.restores_state);
  co_await write_first_cell(simulation, layout, variant.crash_kind == CrashKind::kPowerLoss);
  if (variant.waits_for_commit) good_point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_await simulation.sleep(variant.crash_delay);
  UndoGuard outage = host.crash(variant.crash_kind);
  co_await simulation.sleep(1ms);
  for (const auto& [copied_path, snapshot] : copies) host.get_disk().restore_snapshot(copied_path, snapshot);
  if (variant.removes_state) host.get_disk().remove_path(path + ".tidemark").value();
  simulation.get_history().record_restore(simulation.read_production());
  outage.reset();

  if (co_await wait_for_verdict(simulation, variant.is_detectable)) {
    const bool is_served = (co_await VolumeConnection::open(host, layout.name, layout)).has_value();
    TIDEMARK_CHECK(!is_served, "the stale copy of volume={} is served", layout.name);
    const Json arguments = {{"volume", layout.name}, {"keep", "production"}};
    co_await simulation.deployment.execute_until_success("volume.accept", arguments);
  }
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(good_point))).has_value();
  TIDEMARK_CHECK(is_offered, "the held bookmark at point={} is no longer offered", good_point);
}

}  // namespace tidemark::simulation
