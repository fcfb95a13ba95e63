#include "simulation/stale_disk_scenarios.h"

#include "control/store/keys.h"
#include "recovery/copy.pb.h"
#include "simulation/faults.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

// The recovery site's disks, or one directory of each, as they were at construction.
class DiskSnapshots {
 public:
  explicit DiskSnapshots(Simulation& simulation, std::string directory = Node::kDataDirectory)
      : simulation_(simulation), directory_(std::move(directory)) {
    for (Node* node : appliances_) {
      MemoryFileSystem& disk = node->get_disk();
      const bool has_directory =
          directory_ == Node::kDataDirectory || std::ranges::any_of(disk.list_files("/"), [this](const auto& path) {
            return path.starts_with(directory_ + "/");
          });
      snapshots_.push_back(has_directory ? disk.take_snapshot(directory_) : nullptr);
    }
  }

  // Crashes the appliances and replaces their disks. They restart when the result is destroyed. A power loss also
  // erases their commit markers.
  [[nodiscard]] std::vector<UndoGuard> restore_disks() {
    return restore_disks(simulation_.random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss}));
  }

  [[nodiscard]] std::vector<UndoGuard> restore_disks(CrashKind crash_kind) {
    std::vector<UndoGuard> outages = crash_nodes(appliances_, crash_kind);
    for (size_t index = 0; index < appliances_.size(); ++index) {
      if (snapshots_[index]) appliances_[index]->get_disk().restore_snapshot(directory_, snapshots_[index]);
    }
    simulation_.checker.forget_offers();
    return outages;
  }

 private:
  Simulation& simulation_;
  std::string directory_;
  const std::vector<Node*> appliances_ = simulation_.deployment.list_appliances(Site::kRecovery);
  std::vector<MemoryFileSystem::Snapshot> snapshots_;
};

Task<OpenImage> check_held_bookmark(Simulation& simulation) {
  const Gsn point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_return (co_await simulation.checker.check_point(format_gsn(point))).value();
}

// A point that the snapshots hold, and a later one that they lack and that nothing pins yet.
struct StaleHistory {
  OpenImage retained_image;
  DiskSnapshots snapshots;
  Gsn lost_point;
  Image lost_content;
};

// Leaves the workload paused.
Task<StaleHistory> prepare_stale_history(Simulation& simulation) {
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  OpenImage retained_image = co_await check_held_bookmark(simulation);
  co_await simulation.sleep(2s);
  DiskSnapshots snapshots(simulation);
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
  const Gsn lost_point = co_await simulation.create_bookmark();
  co_return StaleHistory{std::move(retained_image), std::move(snapshots), lost_point, simulation.read_production()};
}

// Returns the first error.
Task<Result<Image>> read_volumes(Simulation& simulation, Json volumes) {
  Image image;
  for (const Json& volume : volumes) {
    CO_ASSIGN_OR_RETURN(const auto connection, co_await simulation.deployment.open_volume(volume));
    CO_ASSIGN_OR_RETURN(image[volume.at("name")], co_await connection->read_volume());
  }
  co_return image;
}

void check_content(const Image& actual, const Image& expected, std::string_view source) {
  for (const auto& [volume, content] : actual) {
    TIDEMARK_CHECK(content == expected.at(volume), "volume={} of {} differs from the image at its point", volume,
                   source);
  }
}

Task<> attempt_operation(Deployment& deployment, std::string operation, Gsn point) {
  std::ignore = co_await deployment.execute(operation, {{"at", format_gsn(point)}});
}

// Runs `operation` at the lost point, and restores the disks when `has_begun` holds.
Task<> interrupt_operation(Simulation& simulation, StaleHistory& history, std::string operation,
                           std::function<bool()> has_begun) {
  TaskScope scope;
  scope.spawn(attempt_operation(simulation.deployment, operation, history.lost_point));
  while (!has_begun() && !scope.is_empty()) co_await simulation.sleep(100us);
  co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({1us, 1ms, 20ms}));
  history.snapshots.restore_disks().clear();
  co_await scope.wait_until_empty();
}

Task<> check_rollback_result(Simulation& simulation, OpenImage target) {
  const Json arguments = {{"at", format_gsn(target.point)}, {"operation_id", "1"}};
  Result<Json> result = make_error(ErrorCode::kUnavailable, "not started");
  while (has_error_code(result, ErrorCode::kUnavailable)) {
    result = co_await simulation.deployment.execute("rollback", arguments);
    co_await simulation.sleep(kRetryInterval);
  }
  if (result) check_content(simulation.read_production(), target.content, "the successful rollback");
}

// Starts a new history of production, after a restore whose intermediate states are not modelled.
void resume_production(Simulation& simulation) {
  History& history = simulation.add_history(simulation.read_production());
  simulation.checker.set_history(simulation.deployment.get_spec().generation(), &history);
  simulation.create_production_workload();
  simulation.workload->resume();
}

Task<> fail_back(Simulation& simulation) {
  while (simulation.deployment.get_spec().serving_site() != pb::SERVING_SITE_SOURCE) {
    std::ignore = co_await simulation.deployment.execute("failback");
    co_await simulation.sleep(kRetryInterval);
  }
  resume_production(simulation);
}

// Returns nullopt if the recovery site does not serve every volume.
Task<std::optional<Image>> read_served_volumes(Simulation& simulation) {
  const Json status = co_await simulation.deployment.wait_for_status(Site::kRecovery, [](const Json&) { return true; });
  if (!status.contains("volumes")) co_return std::nullopt;
  Result<Image> image = co_await read_volumes(simulation, status.at("volumes"));
  co_return image ? std::optional(std::move(*image)) : std::nullopt;
}

// A failed-over stream whose disks precede its checkpoint waits for this. It sets `repetition` once a result has told
// the operator that the failover is repeated.
Task<> declare_awaited_copies_lost(Simulation& simulation, Promise<bool> repetition = {}) {
  while (true) {
    co_await simulation.sleep(5s);
    for (const Node* node : simulation.deployment.list_appliances(Site::kRecovery)) {
      const Json arguments = {{"appliance", node->get_name()}};
      const Result<Json> result = co_await simulation.deployment.execute("copy.declare_lost", arguments);
      if (result && result->dump().contains("fails over again")) repetition.set_value(true);
    }
  }
}

// Returns the default message if the key is missing.
template <typename Message>
Message read_stream_value(Deployment& deployment, const std::string& prefix, uint64_t stream_id) {
  const std::string key = prefix + format_id(stream_id);
  const auto entries = deployment.get_etcd(Site::kRecovery).read_prefix(key).entries;
  Message message;
  TIDEMARK_CHECK(entries.empty() || message.ParseFromString(entries.front().value), "key={} has an invalid value", key);
  return message;
}

// A member whose disk precedes the view of the last commit may be unmounted, so its stream waits for the operator.
Task<> declare_members_lost(Simulation& simulation, pb::CopySet copy_set) {
  co_await simulation.sleep(30s);
  co_await simulation.deployment.wait_for_status(
      Site::kRecovery, [](const Json& status) { return status.at("reasons").dump().contains("copy declare-lost"); });
  for (const std::string& member : copy_set.in_sync()) {
    co_await simulation.deployment.execute_until_success("copy.declare_lost", {{"appliance", member}});
  }
}

Task<> write_served_volumes(Simulation& simulation, Json volumes) {
  for (const Json& volume : volumes) {
    const auto connection = (co_await simulation.deployment.open_volume(volume)).value();
    (co_await connection->write_cells({0, 1}, simulation.counter.take_write_id(), true)).value();
  }
}

}  // namespace

void configure_stale_disks(Settings& settings, SeededRandom& random) {
  settings.recovery_appliance_count = random.draw_between(2, 3);
  settings.journal_copies = 2;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = 24h;
  settings.active_duration = 2min;
  for (VolumeLayout& layout : settings.volumes) layout.is_initially_protected = true;
}

Task<> lose_pinned_point(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  StaleHistory history = co_await prepare_stale_history(simulation);
  const std::string point = format_gsn(history.lost_point);
  const Json image = co_await deployment.execute_until_success("image.open", {{"at", point}});
  const Json retained_arguments = {{"at", format_gsn(history.retained_image.point)}};
  const Json retained_image = co_await deployment.execute_until_success("image.open", retained_arguments);
  simulation.workload->resume();
  if (simulation.random.draw_boolean()) {
    co_await deployment.execute_until_success("group.update", {{"retention", "1s"}});
    while (deployment.get_trim_point() <= history.lost_point) co_await simulation.sleep(10ms);
  }
  history.snapshots.restore_disks().clear();
  for (int count = 0; count < 20; ++count) {
    const Result<Image> content = co_await read_volumes(simulation, image.at("volumes"));
    if (content) check_content(*content, history.lost_content, "the test image");
    co_await simulation.sleep_up_to(500ms);
  }
  co_await check_held_bookmark(simulation);
  const Json images = (co_await deployment.execute_until_success("image.list")).at("images");
  TIDEMARK_CHECK(images.at(0).at("revoked") == false && images.at(1).at("revoked") == true,
                 "not exactly the image at lost point={} is revoked: {}", point, images.dump());
  check_content((co_await read_volumes(simulation, retained_image.at("volumes"))).value(),
                history.retained_image.content, "the test image that the disks hold");
  const bool is_offered = (co_await simulation.checker.check_point(point)).has_value();
  TIDEMARK_CHECK(!is_offered, "lost point={} is offered", point);
  const bool is_retained =
      (co_await simulation.checker.check_point(format_gsn(history.retained_image.point))).has_value();
  TIDEMARK_CHECK(is_retained, "point={} is on the disks but was withdrawn", history.retained_image.point);
}

Task<> lose_failover_target(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  StaleHistory history = co_await prepare_stale_history(simulation);
  simulation.checker.set_history(1, nullptr);
  simulation.overwritten_volumes = simulation.protected_volumes;
  TaskScope scope;
  const Promise<bool> repetition;
  scope.spawn(declare_awaited_copies_lost(simulation, repetition));
  const bool awaits_resolution = simulation.random.draw_boolean();
  co_await interrupt_operation(simulation, history, "failover", [&] {
    return awaits_resolution ? deployment.get_coordinator_state().failover().has_first_point()
                             : deployment.get_spec().generation() > 0;
  });
  co_await simulation.sleep(30s);
  const std::optional<Image> served = co_await read_served_volumes(simulation);
  if (served && (deployment.get_spec().generation() == 1 || !repetition.has_value())) {
    check_content(*served, history.lost_content, "the interrupted failover");
  } else if (served) {
    // The failover had finished, so `copy declare-lost` has repeated it, to the last point that the old disks have.
    const Json points = co_await deployment.execute_until_success("point.list");
    Gsn last_point;
    for (const Json& range : points.at("ranges")) {
      if (const Gsn point = get_point(range.at("last")); get_generation(point.term) == 0) last_point = point;
    }
    const OpenImage expected = (co_await simulation.checker.check_point(format_gsn(last_point))).value();
    TIDEMARK_CHECK(last_point >= history.retained_image.point && *served == expected.content,
                   "the failover after a declared loss does not serve point={}", last_point);
  }
  const Json result =
      co_await deployment.execute_until_success("failover", {{"at", format_gsn(history.retained_image.point)}});
  scope.cancel_all();
  check_content((co_await read_volumes(simulation, result.at("volumes"))).value(), history.retained_image.content,
                "the repeated failover");
  co_await fail_back(simulation);
}

Task<> lose_rollback_target(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  StaleHistory history = co_await prepare_stale_history(simulation);
  simulation.workload->resume();
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
  const Image previous_content = simulation.read_production();
  simulation.checker.set_history(0, nullptr);
  simulation.overwritten_volumes = simulation.protected_volumes;
  const auto phase = simulation.random.draw_choice({pb::Restore::PHASE_PREPARE, pb::Restore::PHASE_OVERWRITE});
  co_await interrupt_operation(simulation, history, "rollback", [&] {
    const pb::GroupSpec spec = deployment.get_spec();
    return spec.has_restore() && spec.restore().phase() == phase;
  });
  co_await simulation.sleep(30s);
  if (!deployment.get_spec().has_restore() && simulation.read_production() != previous_content) {
    check_content(simulation.read_production(), history.lost_content, "the interrupted rollback");
  }
  co_await deployment.execute_until_success("rollback", {{"at", format_gsn(history.retained_image.point)}});
  check_content(simulation.read_production(), history.retained_image.content, "the repeated rollback");
  resume_production(simulation);
  simulation.checker.set_history(0, nullptr);  // The generation's points now belong to two histories.
}

Task<> lose_history_during_rollback(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const StaleHistory history = co_await prepare_stale_history(simulation);
  simulation.checker.set_history(0, nullptr);
  simulation.overwritten_volumes = simulation.protected_volumes;
  const auto phase = simulation.random.draw_choice({pb::Restore::PHASE_PREPARE, pb::Restore::PHASE_OVERWRITE});
  TaskScope scope;
  scope.spawn(check_rollback_result(simulation, history.retained_image));
  while (!deployment.get_spec().has_restore() || deployment.get_spec().restore().phase() != phase)
    co_await simulation.sleep(100us);
  const std::vector<Node*> appliances = deployment.list_appliances(Site::kRecovery);
  std::vector<UndoGuard> outages = crash_nodes(appliances, CrashKind::kKill);
  for (Node* node : appliances)
    node->get_disk().restore_snapshot(Node::kDataDirectory, MemoryFileSystem().take_snapshot("/"));
  outages.clear();
  simulation.checker.forget_offers();
  co_await simulation.declare_copies_lost(appliances);
  co_await scope.wait_until_empty();
  co_await simulation.wait_until_healthy();
  resume_production(simulation);
  simulation.checker.set_history(0, nullptr);
}

Task<> lose_served_point(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  simulation.checker.set_history(1, nullptr);
  simulation.overwritten_volumes = simulation.protected_volumes;
  const Json failover = co_await deployment.execute_until_success("failover");
  co_await simulation.sleep(2s);
  DiskSnapshots snapshots(simulation);
  co_await write_served_volumes(simulation, failover.at("volumes"));
  const Gsn lost_point = co_await simulation.create_bookmark();
  snapshots.restore_disks().clear();
  TaskScope scope;
  scope.spawn(declare_awaited_copies_lost(simulation));
  co_await simulation.create_bookmark();
  scope.cancel_all();
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(lost_point))).has_value();
  TIDEMARK_CHECK(!is_offered, "lost point={} is offered", lost_point);
  co_await fail_back(simulation);
}

Task<> lose_stopped_host_watermarks(Simulation& simulation) {
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await check_held_bookmark(simulation);
  const UndoGuard outage = co_await simulation.deployment.list_hosts().back()->stop_cleanly();
  co_await check_held_bookmark(simulation);
  DiskSnapshots snapshots(simulation);
  co_await simulation.sleep(2s);
  snapshots.restore_disks().clear();
  co_await check_held_bookmark(simulation);
}

void configure_stale_synchronous_tail(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, random.draw_between(2, 3));
  configure_stale_disks(settings, random);
  settings.recovery_appliance_count = 2;
  settings.is_synchronous = true;
  settings.wan_latency = 1ms;
  settings.mean_burst_interval = 10ms;
  // These can delay the checkpoints, and a power loss would then erase the commit markers.
  settings.faults = draw_subset(random, {"kill", "suspend", "partition", "message", "slow_disk", "etcd_error",
                                         "etcd_down", "reset", "delayed_call"});
  if (random.draw_boolean(0.4)) settings.faults.clear();
}

void configure_witnessed_synchronous_tail(Settings& settings, SeededRandom& random) {
  configure_stale_synchronous_tail(settings, random);
  settings.recovery_appliance_count = random.draw_between(3, 4);
  settings.faults = {"slow_witness"};
  if (random.draw_boolean(0.3)) settings.faults.clear();
}

Task<> lose_synchronous_tail(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = true;
  co_await simulation.wait_until_healthy();
  co_await set_mode(simulation, true);
  simulation.workload->set_heavy(true);
  const pb::GroupSpec spec = deployment.get_spec();
  const StreamId stream_id = spec.streams(0).id();
  uint64_t snapshot_view = read_stream_value<pb::CopySet>(deployment, kCopySetPrefix, stream_id).view();
  TaskScope faults;
  for (const std::string& fault : simulation.settings.faults) {
    faults.spawn(inject_fault(simulation, fault));
    co_await simulation.sleep_up_to(1s);
  }
  co_await simulation.sleep_up_to(2s);
  DiskSnapshots snapshots(
      simulation, fmt::format("{}/copies/{}-{}", Node::kDataDirectory, format_id(spec.id()), format_id(stream_id)));
  const auto snapshot_set = read_stream_value<pb::CopySet>(deployment, kCopySetPrefix, stream_id);
  // The snapshot of every member of snapshot_set has at least the view of this commit.
  snapshot_view =
      std::max(snapshot_view, read_stream_value<pb::CopyProgress>(deployment, kCheckpointPrefix, stream_id).view());
  co_await simulation.sleep_up_to(300ms);

  simulation.checker.set_history(1, nullptr);
  simulation.overwritten_volumes = simulation.protected_volumes;
  std::vector<UndoGuard> source_outages = crash_nodes(list_site_nodes(simulation, Site::kSource), CrashKind::kKill);
  const auto copy_set = read_stream_value<pb::CopySet>(deployment, kCopySetPrefix, stream_id);
  const bool is_disk_old = simulation.random.draw_boolean(0.7);
  if (is_disk_old) {
    const NameSet& fault_names = simulation.settings.faults;
    const bool is_every_write_recorded = fault_names.size() == fault_names.count("slow_witness");
    snapshots.restore_disks(is_every_write_recorded ? CrashKind::kPowerLoss : CrashKind::kKill).clear();
  } else {
    crash_nodes(deployment.list_appliances(Site::kRecovery), CrashKind::kPowerLoss).clear();
  }

  co_await faults.wait_until_empty();
  TaskScope declarations;
  const bool has_new_member = std::ranges::any_of(copy_set.in_sync(), [&](const std::string& name) {
    return std::ranges::count(snapshot_set.in_sync(), name) == 0;
  });
  if (is_disk_old && (copy_set.view() > snapshot_view || has_new_member))
    declarations.spawn(declare_members_lost(simulation, copy_set));
  const Json result = co_await deployment.execute_until_success("failover");
  declarations.cancel_all();
  const bool may_lack_writes = is_disk_old && result.value("warnings", Json()).dump().contains("an old disk");
  const Tick required_tick = may_lack_writes ? 0 : simulation.workload->get_last_synchronous_tick();
  const Image served = (co_await read_volumes(simulation, result.at("volumes"))).value();
  simulation.get_history().check_image(served, {required_tick, kNever}, "the failover image");
  simulation.workload.reset();
  source_outages.clear();
  co_await fail_back(simulation);
}

void configure_expired_copy(Settings& settings, SeededRandom& random) {
  configure_stale_disks(settings, random);
  settings.recovery_appliance_count = 2;
  settings.retention = 6s;
}

Task<> salvage_expired_copy(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const std::vector<Node*> appliances = deployment.list_appliances(Site::kRecovery);
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const Tick required_tick = simulation.counter.take_tick();
  const Gsn old_point = co_await simulation.create_bookmark();
  UndoGuard backup_outage = appliances[1]->crash(CrashKind::kKill);
  co_await simulation.sleep(15s);
  TIDEMARK_CHECK(deployment.get_trim_point() > old_point, "trimming has not passed point={}", old_point);
  co_await simulation.workload->pause();
  UndoGuard link_outage = partition_network(simulation, "source", "recovery");
  UndoGuard member_outage = appliances[0]->crash(CrashKind::kKill);
  appliances[0]->get_disk().restore_snapshot(Node::kDataDirectory, MemoryFileSystem().take_snapshot("/"));
  simulation.checker.forget_offers();
  member_outage.reset();
  backup_outage.reset();
  co_await simulation.declare_copies_lost({appliances[0]});
  co_await simulation.sleep(10s);

  simulation.checker.set_history(1, nullptr);
  simulation.overwritten_volumes = simulation.protected_volumes;
  const Json result = co_await deployment.execute_until_success("failover");
  const Image served = (co_await read_volumes(simulation, result.at("volumes"))).value();
  simulation.get_history().check_image(served, {required_tick, kNever}, "the salvaged image");
  link_outage.reset();
  co_await fail_back(simulation);
}

}  // namespace tidemark::simulation
