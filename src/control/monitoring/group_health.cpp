#include "control/monitoring/group_health.h"

#include <array>
#include <utility>

namespace tidemark {

std::string_view get_health_name(Health health) {
  constexpr std::array kNames = {"ok", "warning", "critical", "unknown"};
  return kNames.at(std::to_underlying(health));
}

Health compute_health(const Json& status) {
  const auto has_value = [&](const char* field, const Json& value) { return status.value(field, Json()) == value; };
  if (status.value("state", "unknown") == "unknown") return Health::kUnknown;
  if (has_value("site_conflict", true)) return Health::kCritical;
  // Never kOk: a monitor that still queries this direction after a switchover would miss every fault of the active one.
  if (has_value("passive", true)) return Health::kUnknown;
  if (!has_value("lagging", false) || has_value("failover_ready", false)) return Health::kCritical;
  const bool is_protected = has_value("failover_ready", true) && has_value("state", "replicating") &&
                            has_value("degraded", false) && !has_value("mode", "sync_pending") &&
                            status.value("reasons", Json()).empty() && status.value("warnings", Json()).empty();
  return is_protected ? Health::kOk : Health::kWarning;
}

Json make_unknown_status(const std::string& group, const std::string& cause) {
  return {{"group", group},
          {"state", "unknown"},
          {"health", "unknown"},
          {"failover_ready", nullptr},
          {"lagging", true},
          {"lag_seconds", nullptr},
          {"reasons", Json::array({"status is unavailable: " + cause})}};
}

void update_health(Json& status) {
  Json reasons = Json::array();
  for (const Json& error : status.value("failover_errors", Json::array())) {
    reasons.push_back("a failover is impossible: " + error.get<std::string>());
  }
  for (const Json& reason : status["reasons"]) {
    if (std::find(reasons.begin(), reasons.end(), reason) == reasons.end()) reasons.push_back(reason);
  }
  status["reasons"] = std::move(reasons);
  status["health"] = get_health_name(compute_health(status));
}

}  // namespace tidemark
