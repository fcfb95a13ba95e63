// Limits how many reachable appliances lose copies because they are late. It does no I/O.
#pragma once

#include <algorithm>
#include <set>
#include <string>

namespace tidemark::coordinator {

// If more appliances are late than the budget allows, the cause is probably the load, which a rebuild would increase.
struct ReplacementBudget {
  static constexpr size_t kAppliancesPerEviction = 8;

  size_t get_limit() const { return std::max<size_t>(1, appliance_count / kAppliancesPerEviction); }

  bool allows_replacement(const std::string& backup, const std::string& primary) const {
    if (is_site_backlogged) return false;
    // Both ends of a broken link report each other, and count as one.
    return evicted_appliances.contains(backup) ||
           evicted_appliances.size() < get_limit() + evicted_appliances.count(primary);
  }

  size_t appliance_count = 0;
  std::set<std::string> evicted_appliances;  // Within the last 30 minutes.
  bool is_site_backlogged = false;
};

}  // namespace tidemark::coordinator
