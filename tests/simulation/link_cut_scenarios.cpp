#include "simulation/link_cut_scenarios.h"

#include "simulation/faults.h"
#include "simulation/workflow_scenarios.h"

namespace tidemark::simulation {
namespace {

// For a start to attach and give up on the link, and for a sequencer's successor to take over.
constexpr Duration kRecoveryTime = 2s;
// Much longer than kRecoveryTime, so that the loss of one such period fails a check.
constexpr Duration kCutPeriod = 15s;

UndoGuard cut_link(Simulation& simulation) { return partition_network(simulation, "source", "recovery"); }

MonotonicTime get_time(Simulation& simulation) { return simulation.deployment.get_runtime().get_monotonic_time(); }

Task<Gsn> start_checked_period(Simulation& simulation) {
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_return co_await simulation.create_bookmark();
}

Task<UndoGuard> stop_host(Simulation& simulation, Node& host) {
  UndoGuard outage = co_await host.stop_cleanly();
  // The model checks each end of a daemon in a later turn.
  co_await simulation.sleep(1ms);
  co_return outage;
}

// Returns the host's downtime.
Task<Duration> restart_host(Simulation& simulation, Node& host) {
  const MonotonicTime stop_time = get_time(simulation);
  (co_await stop_host(simulation, host)).reset();
  co_return get_time(simulation) - stop_time;
}

Task<> restart_sequencer(Simulation& simulation) {
  const auto has_sequencer = [](const Json& status) { return status.at("sequencer").is_string(); };
  const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, has_sequencer);
  (co_await simulation.deployment.get_node(status.at("sequencer")).stop_cleanly()).reset();
}

Task<> check_gaps(Simulation& simulation, Gsn first_point, Duration maximum_time) {
  co_await simulation.create_bookmark();
  const Json listing = co_await simulation.deployment.execute_until_success("point.list");
  const Duration gap_time = sum_gap_time(listing, first_point);
  TIDEMARK_CHECK(gap_time <= maximum_time, "gap_time_ms={} exceeds maximum_time_ms={}: {}", gap_time / 1ms,
                 maximum_time / 1ms, listing.at("gaps").dump());
  co_await simulation.checker.check_range_ends();
}

Task<> set_mode(Simulation& simulation, std::string mode) {
  const Json arguments = {{"mode", mode}, {"timeout", "1s"}};
  Result<Json> result;
  // An appliance beyond the cut link cannot forward the command.
  do {
    result = co_await simulation.deployment.execute("group.set_mode", arguments);
  } while (has_error_code(result, ErrorCode::kUnavailable));
  TIDEMARK_CHECK(result || has_error_code(result, ErrorCode::kTimeout), "mode={} was refused: {}", mode,
                 result.error().message);
}

Task<> wait_for_sync_mode(Simulation& simulation) {
  co_await simulation.deployment.wait_for_status(Site::kSource,
                                                 [](const Json& status) { return status.at("mode") == "sync"; });
}

Task<> leave_sync_mode_during_cut(Simulation& simulation) {
  co_await set_mode(simulation, "sync");
  co_await wait_for_sync_mode(simulation);
  const Gsn first_point = co_await simulation.create_bookmark();
  {
    const UndoGuard partition = cut_link(simulation);
    co_await simulation.sleep(3s);
    co_await set_mode(simulation, "async");
    co_await simulation.sleep(4 * kCutPeriod);
  }
  co_await check_gaps(simulation, first_point, kRecoveryTime);
}

Task<> leave_sync_mode_with_restart(Simulation& simulation) {
  co_await set_mode(simulation, "sync");
  co_await wait_for_sync_mode(simulation);
  const Gsn first_point = co_await simulation.create_bookmark();
  const MonotonicTime stop_time = get_time(simulation);
  UndoGuard outage = co_await stop_host(simulation, *simulation.deployment.list_hosts().back());
  UndoGuard partition = cut_link(simulation);
  if (simulation.random.draw_boolean()) outage.reset();
  co_await simulation.sleep(3s);
  co_await set_mode(simulation, "async");
  outage.reset();
  const Duration maximum_time = get_time(simulation) - stop_time + 2 * kRecoveryTime;
  co_await simulation.sleep(2 * kCutPeriod);
  partition.reset();
  co_await check_gaps(simulation, first_point, maximum_time);
}

Task<> enter_sync_mode_with_stored_backlog(Simulation& simulation, Gsn first_point) {
  UndoGuard partition = cut_link(simulation);
  co_await simulation.sleep(kCutPeriod);
  const MonotonicTime stop_time = get_time(simulation);
  Node& host = *simulation.deployment.list_hosts().back();
  UndoGuard outage = co_await stop_host(simulation, host);
  co_await set_mode(simulation, "sync");
  // A start without the link holds its writes, and its stop must keep the backlog too.
  if (simulation.random.draw_boolean()) {
    outage.reset();
    co_await simulation.sleep(1s);
    outage = co_await stop_host(simulation, host);
  }
  partition.reset();
  outage.reset();
  co_await check_gaps(simulation, first_point, get_time(simulation) - stop_time + 2 * kRecoveryTime);
  co_await wait_for_sync_mode(simulation);
  co_await set_mode(simulation, "async");
}

// The buffer holds the backlog of an idle host, so the change does not wait for a spill.
Task<> enter_sync_mode_before_restart(Simulation& simulation, Gsn first_point) {
  UndoGuard partition = cut_link(simulation);
  co_await simulation.sleep_up_to(1s);
  co_await simulation.workload->pause();
  co_await simulation.sleep(kCutPeriod);
  simulation.workload->resume();
  co_await set_mode(simulation, "sync");
  const Duration downtime = co_await restart_host(simulation, *simulation.deployment.list_hosts().back());
  // The relays drop the stopped process's batches meanwhile.
  co_await simulation.sleep(kCutPeriod);
  partition.reset();
  co_await check_gaps(simulation, first_point, downtime + 2 * kRecoveryTime);
  co_await wait_for_sync_mode(simulation);
  co_await set_mode(simulation, "async");
}

// Whether a block of `content` is still that of `old_content`, and differs from `expected_content`.
bool has_outdated_block(const VolumeImage& content, const VolumeImage& old_content,
                        const VolumeImage& expected_content) {
  for (size_t index = 0; index < content.size(); index += VolumeLayout::kCellsPerBlock) {
    const auto get_block = [index](const VolumeImage& image) {
      return std::span(image).subspan(index, VolumeLayout::kCellsPerBlock);
    };
    if (std::ranges::equal(get_block(content), get_block(old_content)) &&
        !std::ranges::equal(get_block(content), get_block(expected_content))) {
      return true;
    }
  }
  return false;
}

// Returns the newest offered point of `generation`.
Task<Gsn> find_last_point(Simulation& simulation, uint32_t generation) {
  Gsn last_point;
  const Json listing = co_await simulation.deployment.execute_until_success("point.list");
  for (const Json& range : listing.at("ranges")) {
    if (get_generation(get_point(range.at("last")).term) == generation) last_point = get_point(range.at("last"));
  }
  co_return last_point;
}

}  // namespace

Duration sum_gap_time(const Json& listing, Gsn first_point) {
  Duration gap_time{};
  const Json& ranges = listing.at("ranges");
  const auto get_label = [](const Json& time) { return parse_time(time.get<std::string>()).value(); };
  for (size_t index = 1; index < ranges.size(); ++index) {
    if (get_point(ranges[index].at("first")) > first_point)
      gap_time += get_label(ranges[index].at("first_time")) - get_label(ranges[index - 1].at("last_time"));
  }
  return gap_time;
}

void configure_link_cut(Settings& settings, SeededRandom& random) {
  settings = {.buffer_bytes = 2 * kMebibyte, .spill_bytes = 256 * kMebibyte, .active_duration = 3min};
  settings.mean_burst_interval = 40ms;
  set_host_count(settings, random, random.draw_between(2, 3));
}

Task<> restart_during_link_cut(Simulation& simulation) {
  const Gsn first_point = co_await start_checked_period(simulation);
  Node& host = *simulation.deployment.list_hosts().back();
  const bool stays_stopped = simulation.random.draw_boolean();
  UndoGuard outage = co_await stop_host(simulation, host);
  co_await simulation.sleep_up_to(1s);
  UndoGuard partition = cut_link(simulation);
  Duration maximum_time = 2 * kRecoveryTime;
  if (!stays_stopped) outage.reset();
  for (uint64_t step_count = simulation.random.draw_between(1, 2); step_count > 0; --step_count) {
    co_await simulation.sleep(kCutPeriod);
    maximum_time += kRecoveryTime;
    if (stays_stopped || simulation.random.draw_boolean()) {
      co_await restart_sequencer(simulation);
    } else {
      maximum_time += co_await restart_host(simulation, host);
    }
  }
  co_await simulation.sleep(kCutPeriod);
  partition.reset();
  co_await check_gaps(simulation, first_point, maximum_time);
}

Task<> start_late_during_link_cut(Simulation& simulation) {
  const Gsn first_point = co_await start_checked_period(simulation);
  Node& host = *simulation.deployment.list_hosts().back();
  UndoGuard outage = co_await stop_host(simulation, host);
  co_await simulation.sleep_up_to(1s);
  UndoGuard partition = cut_link(simulation);
  Duration maximum_time = 2 * kRecoveryTime;
  co_await simulation.sleep(kCutPeriod);
  if (simulation.random.draw_boolean()) {
    co_await restart_sequencer(simulation);
    co_await simulation.sleep(kCutPeriod);
    maximum_time += kRecoveryTime;
  }
  const bool enters_sync_mode = simulation.random.draw_boolean(0.3);
  if (enters_sync_mode) co_await set_mode(simulation, "sync");
  outage.reset();
  // In synchronous mode, the host records nothing before the link has returned.
  co_await simulation.sleep_up_to(enters_sync_mode ? 1s : kCutPeriod);
  if (!enters_sync_mode && simulation.random.draw_boolean()) {
    co_await simulation.sleep(kRecoveryTime);
    maximum_time += co_await restart_host(simulation, host) + kRecoveryTime;
    co_await simulation.sleep_up_to(kCutPeriod);
  }
  partition.reset();
  co_await check_gaps(simulation, first_point, maximum_time);
  if (enters_sync_mode) co_await set_mode(simulation, "async");
}

Task<> crash_during_link_cut(Simulation& simulation) {
  const Gsn first_point = co_await start_checked_period(simulation);
  Node& host = *simulation.deployment.list_hosts().back();
  const MonotonicTime cut_time = get_time(simulation);
  UndoGuard partition = cut_link(simulation);
  for (uint64_t crash_count = simulation.random.draw_between(1, 2); crash_count > 0; --crash_count) {
    co_await simulation.sleep_up_to(5s);
    host.crash(CrashKind::kKill).reset();
    co_await simulation.sleep(1ms);
  }
  Duration maximum_time = get_time(simulation) - cut_time + 3 * kRecoveryTime;
  co_await simulation.sleep(kCutPeriod);
  if (simulation.random.draw_boolean()) maximum_time += co_await restart_host(simulation, host) + kRecoveryTime;
  co_await simulation.sleep(kCutPeriod);
  partition.reset();
  co_await check_gaps(simulation, first_point, maximum_time);
}

Task<> change_mode_during_link_cut(Simulation& simulation) {
  const Gsn first_point = co_await start_checked_period(simulation);
  if (simulation.random.draw_boolean(0.3)) co_return co_await leave_sync_mode_with_restart(simulation);
  if (simulation.random.draw_boolean(0.3)) co_return co_await enter_sync_mode_before_restart(simulation, first_point);
  co_await (simulation.random.draw_boolean() ? leave_sync_mode_during_cut(simulation)
                                             : enter_sync_mode_with_stored_backlog(simulation, first_point));
}

void configure_paced_link_cut(Settings& settings, SeededRandom& random) {
  configure_link_cut(settings, random);
  settings.pacing_factor = 8;
}

Task<> lose_sequencer_at_link_cut(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await start_checked_period(simulation);
  co_await simulation.sleep(kCutPeriod);
  const Json before = co_await deployment.wait_for_status(Site::kSource, is_healthy);
  const UndoGuard partition = cut_link(simulation);
  const UndoGuard outage = deployment.get_node(before.at("sequencer")).crash(CrashKind::kKill);
  const Json after = co_await deployment.wait_for_status(Site::kSource, [&](const Json& status) {
    return status.at("sequencer").is_string() && status.at("sequencer") != before.at("sequencer");
  });
  TIDEMARK_CHECK(get_point(after.at("latest_point")) >= get_point(before.at("latest_point")),
                 "latest_point={} has gone back to {}", before.at("latest_point").dump(),
                 after.at("latest_point").dump());
}

Task<> fail_over_during_link_cut(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await start_checked_period(simulation);
  UndoGuard outage = co_await stop_host(simulation, *deployment.list_hosts().back());
  UndoGuard partition = cut_link(simulation);
  if (simulation.random.draw_boolean()) outage.reset();
  co_await simulation.sleep_up_to(5s);
  if (simulation.random.draw_boolean()) co_await restart_sequencer(simulation);
  co_await simulation.sleep(3s);

  simulation.checker.set_history(1, nullptr);
  co_await deployment.execute_until_success("failover");
  const Image served = co_await deployment.read_served_volumes();
  const Gsn last_point = co_await find_last_point(simulation, 0);
  if (simulation.random.draw_boolean()) outage.reset();
  co_await simulation.sleep_up_to(5s);
  simulation.workload->disconnect_permanently();
  partition.reset();
  outage.reset();
  co_await deployment.wait_for_status(
      Site::kRecovery, [](const Json& status) { return status.value("unfenced_hosts", Json::array()).empty(); });
  co_await simulation.sleep(5s);
  TIDEMARK_CHECK(co_await deployment.read_served_volumes() == served, "the old production has changed a served volume");
  co_await fail_back_to_new_history(simulation);
  TIDEMARK_CHECK(simulation.read_production() == served, "the failback has not restored the served volumes");
  const Gsn final_point = co_await find_last_point(simulation, 0);
  TIDEMARK_CHECK(final_point == last_point, "point={} has appeared after the failover at point={}", final_point,
                 last_point);
}

Task<> start_old_disk_during_link_cut(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await start_checked_period(simulation);
  const VolumeLayout& layout = simulation.settings.volumes.front();
  Node& host = deployment.get_node(layout.host);
  UndoGuard outage = co_await stop_host(simulation, host);
  const std::string path =
      simulation.random.draw_boolean(0.7) ? Deployment::kVolumeDirectory : Deployment::get_volume_path(layout);
  const MemoryFileSystem::Snapshot snapshot = host.get_disk().take_snapshot(path);
  const VolumeImage old_content = deployment.read_production(layout);
  outage.reset();
  while (deployment.read_production(layout) == old_content) co_await simulation.sleep(1s);
  co_await simulation.workload->pause();
  const Gsn point = co_await simulation.create_bookmark();
  const Image expected = (co_await simulation.checker.check_point(format_gsn(point))).value().content;

  outage = co_await stop_host(simulation, host);
  NameSet volumes;
  for (const VolumeLayout& other : simulation.settings.volumes) {
    if (other.host == layout.host && (path == Deployment::kVolumeDirectory || other.name == layout.name))
      volumes.insert(other.name);
  }
  simulation.overwritten_volumes = volumes;
  host.get_disk().restore_snapshot(path, snapshot);
  UndoGuard partition = cut_link(simulation);
  outage.reset();
  {
    // Only the recovery site knows that a snapshot of the whole disk is old.
    History history(simulation.counter, simulation.settings.volumes, simulation.read_production());
    const auto connect = [&host](const VolumeLayout& volume) {
      return VolumeConnection::open(host, volume.name, volume);
    };
    const auto clients = simulation.create_workload(
        history, {.name = "the old disk", .volumes = {layout.name}, .connect = connect, .worker_count = 2});
    clients->resume();
    co_await simulation.sleep(5s);
    clients->disconnect_permanently();
  }
  // Below a current state file, a volume whose outdated blocks have all been overwritten is no longer old.
  const bool is_old = path == Deployment::kVolumeDirectory ||
                      has_outdated_block(deployment.read_production(layout), old_content, expected.at(layout.name));
  if (simulation.random.draw_boolean() || !is_old) {
    outage = co_await stop_host(simulation, host);
    if (!is_old) host.get_disk().restore_snapshot(path, snapshot);
    outage.reset();
  }
  co_await simulation.sleep_up_to(3s);
  partition.reset();

  for (const std::string& volume : volumes) {
    co_await deployment.wait_for_status(Site::kSource, [](const Json& status) {
      return status.at("reasons").dump().contains("volume accept") || is_healthy(status);
    });
    TIDEMARK_CHECK(volume != *volumes.begin() || !(co_await VolumeConnection::open(host, layout.name, layout)),
                   "the old disk of volume={} is served", layout.name);
    TIDEMARK_CHECK((co_await simulation.checker.check_point("latest")).value().content == expected,
                   "the old disk has changed the latest image");
    const Json arguments = {{"volume", volume}, {"keep", "recovery"}};
    co_await deployment.execute_until_success("volume.accept", arguments);
  }
  TIDEMARK_CHECK(simulation.read_production() == expected, "the recovery copy has a write of the old disk");
  simulation.overwritten_volumes.clear();
  simulation.workload->resume();
}

}  // namespace tidemark::simulation
