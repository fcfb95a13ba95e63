#include "simulation/thinning_scenarios.h"

#include "protocol/stream.pb.h"
#include "simulation/rebuild_scenario.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

constexpr int kDisturbanceCount = 6;
// It makes the disk large enough for its reserve, 1/64, to hold several segments.
constexpr uint64_t kFillerFileBytes = 64 * kMebibyte;

Task<std::vector<Point>> list_kept_points(Simulation& simulation, Json arguments = Json::object()) {
  const Json result = co_await simulation.deployment.execute_until_success("point.list", arguments);
  std::vector<Point> points;
  for (const Json& range : result.at("ranges")) {
    if (!range.contains("kept")) continue;
    TIDEMARK_CHECK(range.at("first") == range.at("last"), "the kept range={} is not one point", range.dump());
    points.push_back({get_point(range.at("first")), parse_time(range.at("first_time").get<std::string>()).value()});
  }
  co_return points;
}

Task<Json> wait_for_thinned_history(Simulation& simulation, std::function<bool(const Json&)> predicate) {
  const Json status = co_await simulation.deployment.wait_for_status(Site::kRecovery, [&](const Json& each) {
    return each.contains("thinned_history") && predicate(each.at("thinned_history"));
  });
  co_return status.at("thinned_history");
}

Task<Json> write_until_points_are_kept(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  co_return co_await wait_for_thinned_history(
      simulation, [](const Json& thinned) { return thinned.at("point_count") >= 6 && thinned.at("bytes") > 0; });
}

Task<> check_random_kept_point(Simulation& simulation) {
  const std::vector<Point> points = co_await list_kept_points(simulation);
  if (points.size() < 2) co_return;
  const auto unsorted = std::ranges::is_sorted_until(points, {}, &Point::time);
  TIDEMARK_CHECK(unsorted == points.end(), "the kept point={} has an earlier time than its predecessor", unsorted->gsn);
  const size_t index = simulation.random.draw_below(points.size() - 1);
  const Point point = points[index];
  const Point next = points[index + 1];
  if (!co_await simulation.checker.check_point(format_gsn(point.gsn))) {
    const std::vector<Point> remaining = co_await list_kept_points(simulation);
    TIDEMARK_CHECK(std::ranges::count(remaining, point.gsn, &Point::gsn) == 0, "the kept point={} is refused",
                   point.gsn);
  }

  const auto resolve = [&](std::string when) {
    return simulation.deployment.execute_with_retries("point.resolve", {{"at", when}}, ErrorCode::kPointNotOffered);
  };
  if (const Gsn thinned{point.gsn.term, point.gsn.index + 1}; thinned < next.gsn) {
    const Result<Json> result = co_await resolve(format_gsn(thinned));
    TIDEMARK_CHECK(!result, "the thinned point={} resolves to {}", thinned, result->dump());
  }
  const WallTime time = point.time + (next.time - point.time) / 2;
  const Result<Json> rounded = co_await resolve(format_time(time));
  // The points of one grant share their time, which resolves to the last of them.
  const Gsn last_gsn = std::prev(std::ranges::upper_bound(points, time, {}, &Point::time))->gsn;
  TIDEMARK_CHECK(rounded && get_point(rounded->at("point")) <= last_gsn &&
                     (time == point.time || rounded->at("earlier_by_seconds") >= to_seconds(time - point.time)),
                 "time={} after the kept point={} resolves to {}", format_time(time), point.gsn,
                 rounded ? rounded->dump() : rounded.error().message);
}

Task<Status> read_kept_points(Simulation& simulation, std::shared_ptr<bool> should_stop) {
  for (; !*should_stop; co_await simulation.sleep_up_to(2s)) co_await check_random_kept_point(simulation);
  co_return Status();
}

Task<> rebuild_copy(Simulation& simulation, Node* node) {
  co_await simulation.wait_until_healthy();
  while (!simulation.deployment.has_redundant_copies()) co_await simulation.sleep(100ms);
  UndoGuard outage = node->crash(CrashKind::kPowerLoss);
  node->get_disk().remove_path(Node::kDataDirectory).value();
  co_await simulation.deployment.wait_for_status(Site::kRecovery,
                                                 [](const Json& status) { return status.at("degraded") == true; });
  outage.reset();
  co_await simulation.wait_until_healthy();
}

Task<Status> disturb_thinning(Simulation& simulation, std::shared_ptr<bool> has_ended) {
  const std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  for (int count = 0; count < kDisturbanceCount; ++count) {
    co_await simulation.sleep_up_to(5s);
    Node* node = simulation.random.draw_element(appliances);
    const uint64_t choice = simulation.random.draw_below(4);
    if (choice == 0) {
      co_await run_workflow(simulation, "rollback");
      simulation.workload->set_heavy(true);
    } else if (choice == 1) {
      co_await rebuild_copy(simulation, node);
    } else if (choice == 2) {
      const CallDelay labels(simulation.deployment.get_calls(), {get_method_id<pb::FindLabel>()});
      co_await simulation.sleep_up_to(5s);
    } else {
      const UndoGuard outage = node->crash(CrashKind::kPowerLoss);
      co_await simulation.sleep_up_to(5s);
    }
  }
  *has_ended = true;
  co_return Status();
}

void limit_available_space(Node& node, uint64_t available_bytes) {
  MemoryFileSystem& disk = node.get_disk();
  const auto file = disk.open_file("/filler", OpenMode::kTruncate).value();
  file->write(0, std::vector<uint8_t>(kFillerFileBytes, 1)).value();
  disk.set_capacity(disk.get_used_bytes() + available_bytes);
}

Task<> wait_for_drop_event(Simulation& simulation, std::string cause) {
  while (true) {
    const Json result = co_await simulation.deployment.execute_until_success("event.list", {{"site", "recovery"}});
    for (const Json& event : result.at("events")) {
      if (event.at("kind") == "kept_points_dropped" && event.at("message").get<std::string>().contains(cause))
        co_return;
    }
    co_await simulation.sleep(1s);
  }
}

}  // namespace

void configure_thinning(Settings& settings, SeededRandom& random) {
  configure_rebuild_under_load(settings, random);
  settings.active_duration = 5min;
}

Task<> race_with_thinning(Simulation& simulation) {
  const Gsn oldest_point = get_point((co_await write_until_points_are_kept(simulation)).at("oldest_point"));
  const auto has_ended = std::make_shared<bool>(false);
  std::vector<Task<Status>> tasks;
  tasks.push_back(read_kept_points(simulation, has_ended));
  tasks.push_back(disturb_thinning(simulation, has_ended));
  co_await wait_for_all(std::move(tasks));

  const std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  co_await rebuild_copy(simulation, appliances[0]);
  simulation.workload->set_heavy(false);
  const UndoGuard outage = appliances[1]->crash(CrashKind::kPowerLoss);
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(oldest_point))).has_value();
  TIDEMARK_CHECK(is_offered, "the oldest kept point={} is refused", oldest_point);
  for (const Point& point : co_await list_kept_points(simulation)) {
    co_await simulation.checker.check_point(format_gsn(point.gsn));
  }
}

Task<> limit_thinned_history(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const uint64_t limit_bytes = (co_await write_until_points_are_kept(simulation)).at("bytes").get<uint64_t>() / 2 + 1;
  co_await deployment.execute_until_success("group.update", {{"thinned_size", std::to_string(limit_bytes)}});
  co_await wait_for_drop_event(simulation, "thinned_size=");
  co_await wait_for_thinned_history(simulation,
                                    [&](const Json& thinned) { return thinned.at("bytes") <= limit_bytes; });

  co_await deployment.execute_until_success("group.update", {{"thinned_size", "100GiB"}});
  const std::vector<Node*> appliances = deployment.list_appliances(Site::kRecovery);
  for (Node* node : appliances) limit_available_space(*node, 4 * kMebibyte);
  co_await wait_for_drop_event(simulation, "low on disk space");
  co_await simulation.sleep(20s);
  co_await simulation.create_bookmark();
  for (Node* node : appliances) node->get_disk().set_capacity(std::nullopt);

  co_await write_until_points_are_kept(simulation);
  simulation.workload->set_heavy(false);
  co_await deployment.execute_until_success("group.update", {{"retention", "1s"}});
  co_await wait_for_thinned_history(simulation, [](const Json& thinned) { return thinned.at("point_count") == 0; });
}

void configure_thinning_with_lagging_host(Settings& settings, SeededRandom& random) {
  configure_thinning(settings, random);
  set_host_count(settings, random, 2);
  settings.is_synchronous = false;
}

Task<> thin_with_lagging_host(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const std::string lagging_host = "host1";
  const Json exclusion = {{"exclude_hosts", Json::array({lagging_host})}};
  co_await deployment.execute_until_success("group.update", {{"thinned_size", "100GiB"}});
  co_await write_until_points_are_kept(simulation);
  std::optional<CallDelay> batches(std::in_place, deployment.get_calls(),
                                   CallPattern{get_method_id<pb::AppendBatch>(), lagging_host});
  co_await simulation.sleep(3s);
  const Gsn last_common_point = (co_await simulation.checker.check_point("latest")).value().point;
  const auto is_after_common_point = [&](const Point& point) { return point.gsn > last_common_point; };
  while (std::ranges::count_if(co_await list_kept_points(simulation, exclusion), is_after_common_point) < 3) {
    co_await simulation.sleep(1s);
  }
  const Gsn trim_point = deployment.get_trim_point();

  batches.reset();
  const Gsn recovered_point = co_await simulation.create_bookmark();
  while (deployment.get_trim_point() <= recovered_point) co_await simulation.sleep(1s);
  simulation.workload->set_heavy(false);
  co_await simulation.workload->pause();
  co_await simulation.sleep(2s);
  std::vector<Point> partial_points = co_await list_kept_points(simulation, exclusion);
  std::erase_if(partial_points,
                [&](const Point& point) { return !is_after_common_point(point) || point.gsn >= trim_point; });
  TIDEMARK_CHECK(!partial_points.empty(), "no point between {} and {} is kept", last_common_point, trim_point);
  for (const Point& point : partial_points) {
    const std::string when = format_gsn(point.gsn);
    const bool is_offered = (co_await simulation.checker.check_point(when, lagging_host)).has_value();
    TIDEMARK_CHECK(is_offered, "the kept point={} is refused without host={}", when, lagging_host);
    const Result<Json> result =
        co_await deployment.execute_with_retries("point.resolve", {{"at", when}}, ErrorCode::kPointNotOffered);
    TIDEMARK_CHECK(!result && result.error().message.contains("--exclude-host " + lagging_host),
                   "point={}, which host={} had not covered, resolves to {}", when, lagging_host,
                   result ? result->dump() : result.error().message);
  }
  for (const Point& point : co_await list_kept_points(simulation)) {
    co_await simulation.checker.check_point(format_gsn(point.gsn));
  }
}

}  // namespace tidemark::simulation
