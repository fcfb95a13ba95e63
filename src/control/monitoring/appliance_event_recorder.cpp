#include "control/monitoring/appliance_event_recorder.h"

#include <set>

#include "control/monitoring/condition_tracker.h"
#include "control/peers/version_mismatch.h"

namespace tidemark {
namespace {

constexpr Duration kObservationInterval = 1s;

}  // namespace

ApplianceEventRecorder::ApplianceEventRecorder(ApplianceContext& context) : context_(context) {
  tasks_.spawn(record_changes());
}

Task<> ApplianceEventRecorder::record_changes() {
  const auto is_alive = [this](const pb::ApplianceRecord& record) {
    return context_.membership.is_alive(record.name());
  };
  ConditionTracker tracker;
  std::set<std::string> tracked_names;
  while (true) {
    co_await sleep_for(context_.runtime, kObservationInterval);
    const std::vector<pb::ApplianceRecord> records = context_.membership.list_appliances();
    const bool is_first_alive = std::ranges::none_of(records, [&](const pb::ApplianceRecord& record) {
      return record.name() < context_.config.name && is_alive(record);
    });
    const std::set<std::string> previous_names = std::exchange(tracked_names, {});
    std::vector<Condition> conditions;
    for (const pb::ApplianceRecord& record : records) {
      if (is_alive(record) || (!is_first_alive && !previous_names.contains(record.name()))) continue;
      tracked_names.insert(record.name());
      conditions.push_back(
          {{"appliance_down", fmt::format("appliance {} {}", record.name(),
                                          find_version_mismatch(context_, record.name()).value_or("does not answer"))},
           {"appliance_down_ended", fmt::format("appliance {} answers again, or was removed", record.name())}});
    }
    for (ConditionEvent& event : tracker.add_observation(conditions)) {
      context_.events.record_event("", std::move(event.kind), std::move(event.message));
    }
  }
}

}  // namespace tidemark
