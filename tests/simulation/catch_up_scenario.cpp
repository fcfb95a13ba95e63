#include "simulation/catch_up_scenario.h"

#include "protocol/send_horizon_lifetime.h"
#include "protocol/stream.pb.h"

namespace tidemark::simulation {
namespace {

constexpr Duration kBacklogDuration = 40s;
constexpr const char* kTrailingHost = "host1";

uint64_t count_send_horizon_waits() {
  const auto counts = Probe::get_counts();
  const auto count = counts.find("splitter_send_horizon_reached");
  return count == counts.end() ? 0 : count->second;
}

Task<Duration> measure_leading_hosts_lag(Deployment& deployment) {
  const Json exclusion = {{"exclude_hosts", Json::array({kTrailingHost})}};
  const Json points = co_await deployment.execute_until_success("point.list", exclusion);
  co_return deployment.get_runtime().get_wall_time() -
      parse_time(points.at("ranges").back().at("last_time").get<std::string>()).value();
}

// Leaves the trailing host with most of its backlog and its batches delayed, and the others at the send horizon.
Task<> reach_send_horizon(Simulation& simulation, std::optional<CallDelay>& delay) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  const CallPattern trailing_batches{get_method_id<pb::AppendBatch>(), kTrailingHost};
  delay.emplace(deployment.get_calls(), trailing_batches);
  co_await simulation.sleep(kBacklogDuration);
  const Json status = co_await deployment.wait_for_status(
      Site::kRecovery, [](const Json& each) { return each.at("journal_bytes") >= kMebibyte; });
  const auto journal_bytes = status.at("journal_bytes").get<uint64_t>();
  const Json update = {{"journal_size", std::to_string(journal_bytes * 4 / 3)}};
  co_await deployment.execute_until_success("group.update", update);

  // The trailing host commits one window of batches, which is a part of its backlog.
  deployment.get_network().set_wan_conditions({.latency = 200ms});
  delay.reset();
  co_await simulation.sleep(100ms);
  delay.emplace(deployment.get_calls(), trailing_batches);
  co_await simulation.sleep(3s);
  TIDEMARK_CHECK(count_send_horizon_waits() != 0, "no stream waits although journal_bytes={} are not offered",
                 journal_bytes);
  deployment.get_network().set_wan_conditions(deployment.get_normal_wan_conditions());
}

Task<> check_end_of_horizon(Simulation& simulation, Duration timeout, std::optional<CallDelay>& delay) {
  co_await simulation.sleep(timeout);
  const Duration lag = co_await measure_leading_hosts_lag(simulation.deployment);
  TIDEMARK_CHECK(lag < 2s, "the silent host={} delays the others by lag_ms={}", kTrailingHost, lag / 1ms);
  delay.reset();
  co_await simulation.create_bookmark();
}

}  // namespace

void configure_uneven_catch_up(Settings& settings, SeededRandom& random) {
  settings = {.buffer_bytes = 512 * kKibibyte, .spill_bytes = 256 * kMebibyte, .mean_burst_interval = 100ms};
  set_host_count(settings, random, random.draw_between(2, 3));
}

Task<> interrupt_uneven_catch_up(Simulation& simulation) {
  std::optional<CallDelay> delay;
  co_await reach_send_horizon(simulation, delay);
  co_await check_end_of_horizon(simulation, 5s, delay);
}

void configure_catch_up_fault(Settings& settings, SeededRandom& random) {
  configure_uneven_catch_up(settings, random);
  settings.recovery_appliance_count = 3;
}

Task<> lose_coordinator_during_catch_up(Simulation& simulation) {
  constexpr Duration kFaultDuration = 4500ms;
  Deployment& deployment = simulation.deployment;
  std::optional<CallDelay> delay;
  co_await reach_send_horizon(simulation, delay);
  const Json status = (co_await deployment.get_status(Site::kRecovery)).value();
  Node& coordinator = deployment.get_node(status.at("recovery_coordinator"));
  UndoGuard fault = simulation.random.draw_boolean() ? coordinator.suspend() : coordinator.crash(CrashKind::kKill);
  co_await simulation.sleep(kFaultDuration);
  fault.reset();
  const Duration lag = co_await measure_leading_hosts_lag(deployment);
  TIDEMARK_CHECK(lag > kFaultDuration, "the leading hosts have passed the horizon, and have lag_ms={}", lag / 1ms);
  co_await check_end_of_horizon(simulation, kSendHorizonLifetime, delay);
}

Task<> catch_up_below_trim_point(Simulation& simulation) {
  constexpr Duration kMeasuredDuration = 10s;
  constexpr Duration kOutageDuration = 15s;
  Deployment& deployment = simulation.deployment;
  const auto read_status = [&] {
    return deployment.wait_for_status(Site::kRecovery, [](const Json& each) { return each.at("journal_bytes") > 0; });
  };
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(kMeasuredDuration);
  const uint64_t bytes_per_second =
      (co_await read_status()).at("journal_bytes").get<uint64_t>() / (kMeasuredDuration / 1s);
  co_await deployment.execute_until_success("group.update", {{"journal_size", "1MiB"}, {"thinned_size", "0"}});
  std::optional<CallDelay> delay(std::in_place, deployment.get_calls(),
                                 CallPattern{get_method_id<pb::AppendBatch>(), kTrailingHost});
  co_await simulation.sleep(kOutageDuration);
  const Json stalled = co_await read_status();
  const uint64_t limit_bytes = std::max(bytes_per_second * 9 / 10, 64 * kKibibyte);
  co_await deployment.execute_until_success("group.update", {{"bandwidth_limit", fmt::format("{}B/s", limit_bytes)}});
  co_await simulation.sleep(1s);
  delay.reset();
  co_await simulation.sleep(3 * kOutageDuration);
  const Json status = co_await read_status();
  TIDEMARK_CHECK(status.at("latest_point") != stalled.at("latest_point"), "no new point with bandwidth_limit={}: {}",
                 limit_bytes, status.dump());
  simulation.workload->set_heavy(false);
  co_await deployment.execute_until_success("group.update", {{"bandwidth_limit", "0"}});
}

}  // namespace tidemark::simulation
