#include "control/monitoring/condition_tracker.h"

#include <algorithm>

namespace tidemark {

std::vector<ConditionEvent> ConditionTracker::add_observation(const std::vector<Condition>& conditions) {
  for (auto& [key, entry] : entries_) entry.is_observed = false;
  for (const Condition& condition : conditions) {
    if (const auto known = entries_.find(condition.end.message);
        condition.is_expected && (known == entries_.end() || !known->second.has_started)) {
      continue;
    }
    Entry& entry = entries_[condition.end.message];
    entry.condition = condition;
    entry.is_observed = true;
  }
  std::vector<ConditionEvent> events;
  for (auto& [key, entry] : entries_) {
    entry.change_count = entry.is_observed == entry.has_started ? 0 : entry.change_count + 1;
    if (entry.change_count < kConfirmationCount) continue;
    entry.change_count = 0;
    entry.has_started = entry.is_observed;
    events.push_back(entry.has_started ? entry.condition.start : entry.condition.end);
  }
  std::erase_if(entries_, [](const auto& item) { return !item.second.is_observed && !item.second.has_started; });
  return events;
}

bool ConditionTracker::has_unconfirmed_change() const {
  return std::ranges::any_of(entries_, [](const auto& item) { return item.second.change_count != 0; });
}

}  // namespace tidemark
