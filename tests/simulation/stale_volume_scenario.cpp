#include "simulation/stale_volume_scenario.h"

#include "simulation/faults.h"
#include "simulation/host_disk_archive.h"
#include "simulation/restore_workflows.h"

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

// A listing and a hash request take longer than the splitter waits before it records.
constexpr Duration kSlowWanLatency = 300ms;

using FileCopies = std::map<std::string, MemoryFileSystem::Snapshot>;

FileCopies copy_files(const MemoryFileSystem& disk, const std::string& path, bool includes_state) {
  FileCopies copies{{path, disk.take_snapshot(path)}};
  for (const std::string& state_path : {path + ".tidemark", path + ".tidemark.writes"}) {
    if (includes_state) copies[state_path] = disk.take_snapshot(state_path);
  }
  return copies;
}

Task<WriteId> write_cell(Simulation& simulation, const VolumeLayout& layout, size_t cell, bool force_unit_access) {
  Node& host = simulation.deployment.get_node(layout.host);
  const auto connection = (co_await VolumeConnection::open(host, layout.name, layout)).value();
  const WriteId id = simulation.counter.take_write_id();
  const History::OperationIndex index = simulation.get_history().begin_write(layout.name, {cell, 1}, id);
  (co_await connection->write_cells({cell, 1}, id, force_unit_access)).value();
  simulation.get_history().acknowledge_write(index, force_unit_access);
  co_return id;
}

// Replaces the write log's entries and the fingerprints without changing the volume, whose first cell holds `id`.
Task<> rewrite_first_cell(Simulation& simulation, const VolumeLayout& layout, WriteId id) {
  constexpr int kRewriteCount = 60;
  Node& host = simulation.deployment.get_node(layout.host);
  const auto connection = (co_await VolumeConnection::open(host, layout.name, layout)).value();
  for (int count = 0; count < kRewriteCount; ++count) (co_await connection->write_cells({0, 1}, id, true)).value();
}

// The comparison may refuse the volume at any time.
Task<> write_dependent_cell(Simulation& simulation, const VolumeLayout& layout) {
  constexpr CellRange kCells{1, 1};
  const auto connection =
      co_await VolumeConnection::open(simulation.deployment.get_node(layout.host), layout.name, layout);
  if (!connection) co_return;
  const WriteId id = simulation.counter.take_write_id();
  History& history = simulation.get_history();
  const History::OperationIndex index = history.begin_write(layout.name, kCells, id);
  const Status status = co_await (*connection)->write_cells(kCells, id, true);
  status ? history.acknowledge_write(index, true) : history.fail_write(index);
}

bool has_reason(const Json& status, std::string_view text) { return status.at("reasons").dump().contains(text); }

Task<> wait_for_reason(Simulation& simulation, std::string_view text) {
  co_await simulation.deployment.wait_for_status(Site::kSource,
                                                 [text](const Json& status) { return has_reason(status, text); });
}

Task<> accept_refused_volume(Simulation& simulation, const VolumeLayout& layout) {
  Node& host = simulation.deployment.get_node(layout.host);
  const bool is_served = (co_await VolumeConnection::open(host, layout.name, layout)).has_value();
  TIDEMARK_CHECK(!is_served, "the stale copy of volume={} is served", layout.name);
  simulation.checker.begin_restore();
  simulation.get_history().record_restore(simulation.read_production());
  simulation.overwritten_volumes.clear();
  const Json arguments = {{"volume", layout.name}, {"keep", "production"}};
  co_await simulation.deployment.execute_until_success("volume.accept", arguments);
  co_await simulation.create_bookmark();
  simulation.checker.end_restore();
}

Task<> check_bookmark_retained(Simulation& simulation, Gsn point) {
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(point))).has_value();
  TIDEMARK_CHECK(is_offered, "the held bookmark at point={} is no longer offered", point);
}

// Returns whether the volume was refused, once that is decided.
Task<bool> wait_for_verdict(Simulation& simulation, bool is_refusal_required) {
  while (true) {
    const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, [](const Json&) { return true; });
    if (has_reason(status, "volume accept")) co_return true;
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
  co_await write_cell(simulation, layout, 0, variant.crash_kind == CrashKind::kPowerLoss);
  if (variant.waits_for_commit) good_point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_await simulation.sleep(variant.crash_delay);
  UndoGuard outage = host.crash(variant.crash_kind);
  co_await simulation.sleep(1ms);
  for (const auto& [copied_path, snapshot] : copies) host.get_disk().restore_snapshot(copied_path, snapshot);
  if (variant.removes_state) host.get_disk().remove_path(path + ".tidemark").value();
  // In synchronous mode, every point holds the acknowledged write unless the operator keeps the old disk.
  if (!simulation.is_synchronous) simulation.get_history().record_restore(simulation.read_production());
  outage.reset();

  if (co_await wait_for_verdict(simulation, variant.is_detectable)) co_await accept_refused_volume(simulation, layout);
  co_await check_bookmark_retained(simulation, good_point);
}

void configure_rewritten_volume(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count, 300 * kMebibyte);
  settings.wan_latency = random.draw_choice<Duration>({20ms, kSlowWanLatency});
  // The workload must fit into the buffer during a round trip.
  if (settings.wan_latency == kSlowWanLatency) settings.buffer_bytes = 4 * kMebibyte;
  settings.lag_limit = 30s;
  settings.active_duration = 2min;
}

Task<> restore_rewritten_volume(Simulation& simulation) {
  constexpr Duration kUnmarkDelay = 25s;
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  const WriteId first_id = co_await write_cell(simulation, layout, 0, true);
  const MemoryFileSystem::Snapshot old_volume = host.get_disk().take_snapshot(path);
  co_await write_cell(simulation, layout, layout.get_region_cells(2).first, true);
  co_await simulation.sleep(kUnmarkDelay);
  // Its region is marked at the crash, so a resync from the old volume removes it from the stream.
  co_await write_cell(simulation, layout, VolumeLayout::kCellsPerBlock, true);
  co_await rewrite_first_cell(simulation, layout, first_id);
  const Gsn good_point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_await simulation.sleep(2s);

  UndoGuard outage = host.crash(simulation.random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss}));
  co_await simulation.sleep(1ms);
  host.get_disk().restore_snapshot(path, old_volume);
  simulation.overwritten_volumes = {layout.name};
  outage.reset();
  if (simulation.settings.wan_latency == kSlowWanLatency) {
    co_await wait_for_reason(simulation, "is comparing its volumes");
    co_await write_dependent_cell(simulation, layout);
    co_await simulation.sleep_up_to(4s);
    if (simulation.random.draw_boolean()) {
      outage = co_await host.stop_cleanly();
    } else if (simulation.random.draw_boolean()) {
      outage = host.crash(CrashKind::kKill);
    }
    outage.reset();
  }
  co_await wait_for_reason(simulation, "volume accept");
  // The withdrawal follows the refusal by a few round trips.
  co_await simulation.sleep(20 * simulation.settings.wan_latency);
  co_await simulation.checker.check_point("latest");
  co_await simulation.checker.check_range_ends();
  co_await accept_refused_volume(simulation, layout);
  co_await check_bookmark_retained(simulation, good_point);
}

void configure_marked_volume(Settings& settings, SeededRandom& /*random*/) { settings.is_synchronous = false; }

Task<> restore_marked_volume(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  const WriteId first_id = co_await write_cell(simulation, layout, 0, true);
  const MemoryFileSystem::Snapshot old_volume = host.get_disk().take_snapshot(path);
  co_await write_cell(simulation, layout, VolumeLayout::kCellsPerBlock, true);
  const Gsn good_point = co_await simulation.create_bookmark({{"hold", "1h"}});
  UndoGuard partition = partition_network(simulation, "source", "recovery");
  co_await write_cell(simulation, layout, VolumeLayout::kCellsPerBlock, true);
  co_await rewrite_first_cell(simulation, layout, first_id);

  UndoGuard outage = co_await host.stop_cleanly();
  co_await simulation.sleep(1ms);
  const bool is_replaced = simulation.random.draw_boolean();
  if (is_replaced) host.get_disk().restore_snapshot(path, old_volume);
  simulation.deployment.write_production(layout, {0, 1}, first_id);  // It changes only the modification time.
  partition.reset();
  outage.reset();
  const bool is_refused = co_await wait_for_verdict(simulation, is_replaced);
  TIDEMARK_CHECK(is_refused == is_replaced, "the intact volume={} is refused", layout.name);
  if (is_refused) co_await accept_refused_volume(simulation, layout);
  co_await check_bookmark_retained(simulation, good_point);
}

void configure_rolled_back_volume(Settings& settings, SeededRandom& random) { set_host_count(settings, random, 2); }

Task<> restore_rolled_back_volume(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const VolumeLayout& layout = simulation.settings.volumes.back();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = deployment.get_node(layout.host);
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  const WriteId first_id = co_await write_cell(simulation, layout, 0, true);
  const MemoryFileSystem::Snapshot old_volume = host.get_disk().take_snapshot(path);
  co_await write_cell(simulation, layout, VolumeLayout::kCellsPerBlock, true);
  co_await rewrite_first_cell(simulation, layout, first_id);
  const Gsn target = co_await simulation.create_bookmark({{"hold", "1h"}});

  TaskScope rollback;
  rollback.spawn(attempt_rollback(simulation, target));
  while (deployment.get_spec().restore().phase() != pb::Restore::PHASE_OVERWRITE) co_await simulation.sleep(100us);
  UndoGuard partition = partition_network(simulation, simulation.settings.volumes.front().host, "*");
  co_await simulation.sleep(3s);
  simulation.checker.require_volumes({get_generation_base(1), 0}, {});
  const Json arguments = {{"exclude_hosts", Json::array({layout.host})}};
  co_await deployment.execute_until_success("failover", arguments);
  co_await simulation.sleep(1s);

  UndoGuard outage = host.crash(CrashKind::kKill);
  co_await simulation.sleep(1ms);
  host.get_disk().restore_snapshot(path, old_volume);
  outage.reset();
  partition.reset();
  co_await deployment.execute_until_success("failback");
  co_await wait_for_reason(simulation, "volume accept");
  co_await accept_refused_volume(simulation, layout);
}

Task<> erase_compared_volume(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const std::string path = Deployment::get_volume_path(layout);
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  co_await write_cell(simulation, layout, 0, true);
  co_await simulation.create_bookmark();
  UndoGuard outage = host.crash(CrashKind::kKill);
  co_await simulation.sleep(1ms);
  host.get_disk().remove_path(path + ".tidemark").value();
  outage.reset();
  co_await simulation.create_bookmark();

  outage = host.crash(CrashKind::kPowerLoss);
  co_await simulation.sleep(1ms);
  erase_file_content(host.get_disk(), path);
  outage.reset();
  co_await wait_for_verdict(simulation, /*is_refusal_required=*/true);
  co_await accept_refused_volume(simulation, layout);
}

Task<> restore_dropped_write(Simulation& simulation) {
  constexpr CellRange kCells{VolumeLayout::kCellsPerBlock, 1};
  const VolumeLayout& layout = simulation.settings.volumes.front();
  Node& host = simulation.deployment.get_node(layout.host);
  SeededRandom& random = simulation.random;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  const Gsn good_point = co_await simulation.create_bookmark({{"hold", "1h"}});

  const auto connection = (co_await VolumeConnection::open(host, layout.name, layout)).value();
  UndoGuard partition = partition_network(simulation, layout.host, "*");
  const WriteId id = simulation.counter.take_write_id();
  const History::OperationIndex index = simulation.get_history().begin_write(layout.name, kCells, id);
  TaskScope scope;
  auto write = run_in_scope(scope, connection->write_cells(kCells, id, false));
  co_await simulation.sleep(50ms);
  const FileCopies copies = copy_files(host.get_disk(), Deployment::get_volume_path(layout), random.draw_boolean());
  UndoGuard outage = host.crash(CrashKind::kPowerLoss);
  const Status status = co_await std::move(write);
  TIDEMARK_CHECK(!status, "the isolated host={} acknowledged a synchronous write", layout.host);
  simulation.get_history().fail_write(index);
  co_await simulation.sleep(1ms);
  partition.reset();
  outage.reset();

  co_await simulation.sleep_up_to(random.draw_choice<Duration>({1s, 5s, 30s}));
  outage = co_await host.stop_cleanly();
  co_await simulation.sleep(1ms);
  for (const auto& [path, snapshot] : copies) host.get_disk().restore_snapshot(path, snapshot);
  outage.reset();
  co_await simulation.sleep(10s);
  if (co_await wait_for_verdict(simulation, /*is_refusal_required=*/false))
    co_await accept_refused_volume(simulation, layout);
  co_await check_bookmark_retained(simulation, good_point);
}

Task<> fail_sync_at_start(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  co_await write_cell(simulation, layout, 0, true);
  co_await simulation.sleep(1s);
  co_await write_cell(simulation, layout, VolumeLayout::kCellsPerBlock, false);
  UndoGuard outage = host.crash(CrashKind::kKill);
  // The prefix includes the state file, whose syncs must succeed first.
  host.get_disk().set_faults({.sync_error_probability = 0.3, .path_prefix = Deployment::get_volume_path(layout)});
  outage.reset();
  co_await simulation.sleep(20s);
  host.get_disk().set_faults({});
  host.crash(CrashKind::kKill).reset();  // A failure after the start lasts until the next one.
  co_await simulation.create_bookmark();
  co_await simulation.workload->read_volumes();
}

}  // namespace tidemark::simulation
