#include "simulation/large_group_scenario.h"

namespace tidemark::simulation {
namespace {

constexpr size_t kHostCount = 240;
constexpr size_t kHostNameSuffixLength = 57;  // The longest names then have the maximum length of 64.
constexpr Duration kCrashInterval = 250ms;    // Longer than the interval between an idle host's watermarks.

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

}  // namespace tidemark::simulation
