#include "simulation/rebuild_scenario.h"

#include "recovery/backfill/backfill.pb.h"

namespace tidemark::simulation {
namespace {

constexpr int kInterruptionCount = 3;
// The limits lapse while the group has no coordinator, so the bound is checked from this long after a crash.
constexpr Duration kTakeoverDuration = 8s;
// Status lags behind a crash by less than this.
constexpr Duration kStatusDelay = 4s;
// A backup's log can be larger, if it has missed trims or re-encoding. After a takeover it counts until it is trimmed.
constexpr int kMaximumExcessSamples = 5;

Task<> check_journal_size_continuously(Simulation& simulation) {
  const uint64_t size_bytes = simulation.settings.journal_size_bytes;
  // A journal that is oversized at first must shrink.
  uint64_t lowest_bytes = UINT64_MAX;
  for (int excess_count = 0;; co_await simulation.sleep(50ms)) {
    const Result<Json> status = co_await simulation.deployment.get_status(Site::kRecovery);
    if (!status || !status->at("journal_bytes").is_number() || status->at("journal_bytes") == 0) continue;
    const uint64_t journal_bytes = status->at("journal_bytes");
    lowest_bytes = std::min(lowest_bytes, std::max(journal_bytes, size_bytes));
    excess_count = journal_bytes > lowest_bytes + size_bytes / 4 ? excess_count + 1 : 0;
    TIDEMARK_CHECK(excess_count < kMaximumExcessSamples, "journal_bytes={} with journal_size_bytes={}", journal_bytes,
                   size_bytes);
  }
}

// Lets the messages to `target` pass one at a time, and creates pins in between. Returns the pinned points.
Task<std::vector<Gsn>> slow_down_transfer(Simulation& simulation, const Node& target) {
  CallDelay delay(simulation.deployment.get_calls(),
                  {.method_id = get_method_id<pb::ReadBackfill>(), .caller = target.get_name()});
  std::vector<Gsn> points;
  for (uint64_t step = simulation.random.draw_between(2, 6); step > 0; --step) {
    co_await simulation.sleep_up_to(3s);
    if (delay.get_held_count() != 0) delay.release_oldest();
    if (simulation.random.draw_boolean(0.4)) points.push_back(co_await simulation.create_bookmark({{"hold", "1h"}}));
  }
  co_return points;
}

}  // namespace

void configure_rebuild_under_load(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, random.draw_between(1, 2));
  settings.recovery_appliance_count = 2;
  settings.journal_copies = 2;
  settings.journal_size_bytes = kMebibyte;
  settings.retention = 24h;
  settings.buffer_bytes = 4 * kMebibyte;
  settings.worker_count = 2;
  settings.maximum_burst_length = 8;
  settings.mean_burst_interval = 100ms;
  settings.active_duration = 3min;
}

Task<> rebuild_under_load(Simulation& simulation) {
  std::vector<Node*> appliances = simulation.deployment.list_appliances(Site::kRecovery);
  std::swap(appliances.front(), simulation.random.draw_element(appliances));
  Node& source = *appliances[0];
  Node& target = *appliances[1];
  co_await simulation.wait_until_healthy();
  std::vector<Gsn> points{co_await simulation.create_bookmark({{"hold", "1h"}})};
  simulation.workload->set_heavy(true);
  UndoGuard outage = target.crash(CrashKind::kPowerLoss);
  if (simulation.random.draw_boolean()) target.get_disk().remove_path(Node::kDataDirectory).value();
  co_await simulation.sleep(kTakeoverDuration);

  TaskScope size_check;
  size_check.spawn(check_journal_size_continuously(simulation));
  outage.reset();
  for (int count = 0; count < kInterruptionCount; ++count) {
    std::ranges::copy(co_await slow_down_transfer(simulation, target), std::back_inserter(points));
    co_await simulation.sleep_up_to(30ms);
    const Result<Json> status = co_await simulation.deployment.get_status(Site::kRecovery);
    if (!status || status->at("degraded") == false) break;
    if (simulation.random.draw_boolean()) target.crash(CrashKind::kPowerLoss).reset();
  }
  co_await simulation.sleep(kStatusDelay);
  co_await simulation.deployment.wait_for_status(Site::kRecovery,
                                                 [](const Json& status) { return status.at("degraded") == false; });
  size_check.cancel_all();

  simulation.workload->set_heavy(false);
  outage = source.crash(CrashKind::kPowerLoss);
  for (const Gsn point : points) {
    const bool is_offered = (co_await simulation.checker.check_point(format_gsn(point))).has_value();
    TIDEMARK_CHECK(is_offered, "the held bookmark at point={} was not rebuilt", point);
  }
  co_await simulation.checker.check_range_ends();
}

Task<> exceed_journal_size(Simulation& simulation) {
  const uint64_t size_bytes = simulation.settings.journal_size_bytes;
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(2s);
  deployment.get_etcd(Site::kRecovery).set_quorum(false);
  co_await deployment.wait_for_status(Site::kRecovery, [size_bytes](const Json& status) {
    return status.at("journal_bytes") > 3 * size_bytes && status.at("lag_seconds") < 1 &&
           status.at("reasons").dump().contains("over journal_size=1 MiB: nothing is trimmed while");
  });
  deployment.get_etcd(Site::kRecovery).set_quorum(true);
  co_await deployment.wait_for_status(Site::kRecovery, [size_bytes](const Json& status) {
    const auto is_trimmed = [size_bytes](const Json& entry) { return entry.at("journal_bytes") <= size_bytes; };
    return status.at("journal_bytes") > 0 && is_trimmed(status) && std::ranges::all_of(status.at("copies"), is_trimmed);
  });
  TaskScope size_check;
  size_check.spawn(check_journal_size_continuously(simulation));
  co_await simulation.sleep(5s);
  simulation.workload->set_heavy(false);
}

}  // namespace tidemark::simulation
