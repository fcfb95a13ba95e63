#include "simulation/host_scenarios.h"

namespace tidemark::simulation {

void limit_watermark_rate(Settings& settings, SeededRandom& random) {
  settings.watermark_rate = random.draw_choice<uint32_t>({2, 10, 20, 60});
  if (random.draw_boolean()) settings.lag_limit = 30s;
}

void configure_many_hosts(Settings& settings, SeededRandom& random) {
  settings = {.source_appliance_count = 6, .watermark_rate = 400};
  set_host_count(settings, random, 80);
}

Task<> restart_many_hosts(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  std::vector<Task<UndoGuard>> stops;
  for (Node* host : deployment.list_hosts()) stops.push_back(host->stop_cleanly());
  std::vector<UndoGuard> outages = co_await wait_for_all(std::move(stops));
  co_await simulation.sleep(2s);
  deployment.get_etcd(Site::kSource).set_conditions({.maximum_latency = 200ms});
  const MonotonicTime start_time = deployment.get_runtime().get_monotonic_time();
  outages.clear();
  co_await deployment.wait_for_status(Site::kSource, [](const Json& status) {
    return std::ranges::all_of(status.at("hosts"), [](const Json& host) { return host.at("presence") == "attached"; });
  });
  const Duration elapsed = deployment.get_runtime().get_monotonic_time() - start_time;
  TIDEMARK_CHECK(elapsed < 8s, "the hosts attached after elapsed_ms={}", elapsed / 1ms);
  deployment.get_etcd(Site::kSource).set_conditions({});
}

void configure_paced_group(Settings& settings, SeededRandom& random) {
  settings = {.lag_limit = 30s, .watermark_rate = 10};
  set_host_count(settings, random, random.draw_between(1, 3));
}

Task<> wake_idle_group(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  co_await simulation.sleep(5s);
  // The hosts' watermarks of one round have the same time, and each can end an offered point.
  std::set<std::string> round_times;
  for (int sample_count = 0; sample_count < 40; ++sample_count) {
    const Site site = sample_count % 2 == 0 ? Site::kSource : Site::kRecovery;
    const Json status = (co_await deployment.get_status(site)).value();
    TIDEMARK_CHECK(status.at("lag_seconds") == 0 && status.at("reasons").empty(), "status={}", status.dump());
    round_times.insert(status.at("latest_time").get<std::string>());
    co_await simulation.sleep(300ms);
  }
  TIDEMARK_CHECK(round_times.size() >= 3 && round_times.size() <= 5, "an idle group had round_count={}",
                 round_times.size());
  const Json arguments{{"at", format_time(deployment.get_runtime().get_wall_time())}};
  const Result<Json> image = co_await deployment.execute("image.open", arguments);
  TIDEMARK_CHECK(image.has_value(), "the present time does not resolve: {}", image.error().message);
  const Json close_arguments{{"image", image->at("image")}};
  co_await deployment.execute_until_success("image.close", close_arguments);
  simulation.workload->resume();
  co_await simulation.sleep(2s);
}

void configure_paced_site(Settings& settings, SeededRandom& random) {
  configure_paced_group(settings, random);
  settings.recovery_appliance_count = 2;
  settings.pacing_factor = 8;
}

Task<> lose_appliance_of_idle_group(Simulation& simulation) {
  const auto get_pass_count = [] { return Probe::get_counts().at("coordinator_maintenance_unpaced"); };
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  {
    const UndoGuard outage = simulation.deployment.list_appliances(Site::kRecovery).back()->crash(CrashKind::kKill);
    co_await simulation.sleep(45s);
    const uint64_t initial_pass_count = get_pass_count();
    co_await simulation.sleep(20s);
    const uint64_t pass_count = get_pass_count() - initial_pass_count;
    TIDEMARK_CHECK(pass_count == 0, "the idle group had pass_count={} unpaced maintenance passes", pass_count);
  }
  simulation.workload->resume();
  co_await simulation.wait_until_healthy();
}

}  // namespace tidemark::simulation
