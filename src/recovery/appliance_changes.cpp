#include "recovery/appliance_changes.h"

#include "io/execution/ticks.h"

namespace tidemark {
namespace {

constexpr Duration kConditionCheckInterval = 500ms;
// The available space counts as changed when it has grown or shrunk by this fraction.
constexpr uint64_t kSpaceChangeDivisor = 8;

auto read_appliance_conditions(const CopyResources& resources) {
  const Membership& membership = resources.appliance.membership;
  const std::string& name = resources.appliance.config.name;
  return std::array{membership.is_fit(name), membership.is_disconnected_from_peers(name),
                    membership.is_disconnected_from_remote_site(name),
                    resources.appliance.heartbeat.check_writable().has_value(),
                    resources.disk_probe.check_writable().has_value()};
}

}  // namespace

Task<> report_appliance_changes(CopyResources& resources) {
  Runtime& runtime = resources.appliance.runtime;
  while (true) {
    const auto conditions = read_appliance_conditions(resources);
    const uint64_t available_bytes = resources.disk_space.available_bytes;
    const auto has_space_changed = [&] {
      const auto [lower_bytes, higher_bytes] = std::minmax(available_bytes, resources.disk_space.available_bytes);
      return higher_bytes - lower_bytes > available_bytes / kSpaceChangeDivisor;
    };
    while (read_appliance_conditions(resources) == conditions && !has_space_changed())
      co_await sleep_for(runtime, get_time_until_tick(runtime, kConditionCheckInterval));
    for (auto& [group, report_state] : resources.reports) report_state.mark_changed();
  }
}

}  // namespace tidemark
