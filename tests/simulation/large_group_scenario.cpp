#include "simulation/large_group_scenario.h"

#include "base/log.h"

namespace tidemark::simulation {
namespace {

constexpr size_t kHostCount = 240;
constexpr size_t kHostNameSuffixLength = 57;  // The longest names then have the maximum length of 64.
constexpr Duration kCrashInterval = 250ms;    // Longer than the interval between an idle host's watermarks.
constexpr int kHostVolumeCount = 256;
constexpr Duration kJobDelay = 10ms;
constexpr Duration kLinkLatency = 300ms;

}  // namespace

void configure_large_group(Settings& settings, SeededRandom& random) {
  settings = {
      .host_count = kHostCount, .source_appliance_count = 1, .recovery_appliance_count = 1, .journal_copies = 1};
  settings.host_name_suffix = std::string(kHostNameSuffixLength, 'x');
  settings.volumes = draw_volumes(random, kHostCount, 0);
  std::erase_if(settings.volumes, [](const VolumeLayout& layout) { return !layout.name.ends_with("-vol0"); });
  for (VolumeLayout& layout : settings.volumes) {
    layout.host += settings.host_name_suffix;
    layout.is_initially_protected = true;
  }
}

Task<> fail_over_large_group(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->pause();
  co_await simulation.create_bookmark();
  const Image production = simulation.read_production();
  std::vector<UndoGuard> outages;
  for (Node* host : deployment.list_hosts()) {
    outages.push_back(host->crash(CrashKind::kKill));
    co_await simulation.sleep(kCrashInterval);
  }
  const Json failover = co_await deployment.execute_until_success("failover");
  const Image served = (co_await deployment.read_volumes(failover.at("volumes"))).value();
  TIDEMARK_CHECK(served == production, "the failover of host_count={} differs from production", kHostCount);
  co_await deployment.execute_until_success("group.update", {{"retention", "1s"}});
  while (get_generation(deployment.get_trim_point().term) == 0) co_await simulation.sleep(kRetryInterval);
  outages.clear();
  co_await deployment.execute_until_success("failback");
}

void configure_large_host(Settings& settings, SeededRandom& random) {
  settings = {.host_count = 1, .source_appliance_count = 1, .recovery_appliance_count = 1, .journal_copies = 1};
  settings.wan_latency = kLinkLatency;
  settings.has_initial_data = true;
  settings.active_duration = 10min;
  settings.volumes.assign(kHostVolumeCount, draw_volumes(random, 1, 0).front());
  for (int index = 0; index < kHostVolumeCount; ++index)
    settings.volumes[index].name = fmt::format("host0-vol{}", index);
}

Task<> crash_large_host(Simulation& simulation) {
  Runtime& runtime = simulation.deployment.get_runtime();
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  Node& host = *simulation.deployment.list_hosts().front();
  host.crash(CrashKind::kKill).reset();
  host.set_job_delays({.maximum_delay = kJobDelay});
  const MonotonicTime crash_time = runtime.get_monotonic_time();
  while (!host.is_running()) co_await simulation.sleep(kJobDelay);
  // A volume takes about 20 jobs, each of kJobDelay on average.
  const Duration start_time = runtime.get_monotonic_time() - crash_time;
  TIDEMARK_CHECK(start_time < kHostVolumeCount * 5 * kJobDelay, "start_time_ms={}", start_time / 1ms);
  co_await simulation.wait_until_healthy();
  while ((co_await simulation.deployment.execute_until_success("group.status")).at("health") != "ok")
    co_await simulation.sleep(kLinkLatency);
  // A comparison takes four times kLinkLatency.
  const Duration comparison_time = runtime.get_monotonic_time() - crash_time - start_time;
  TIDEMARK_CHECK(comparison_time < kHostVolumeCount * kLinkLatency / 2, "comparison_time_ms={}", comparison_time / 1ms);
  spdlog::info("large_host_restarted start_time_ms={} comparison_time_ms={}", start_time / 1ms, comparison_time / 1ms);
}

}  // namespace tidemark::simulation
