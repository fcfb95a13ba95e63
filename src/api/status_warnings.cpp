#include "api/status_warnings.h"

#include "control/monitoring/group_health.h"

namespace tidemark {
namespace {

constexpr Duration kExpiryWarningPeriod = std::chrono::days(30);

void add_host_expiry_times(const Json& status, ExpiryTimes& expiry_times) {
  if (!status.contains("hosts")) return;
  for (const Json& host : status["hosts"]) {
    const Json text = host.value("certificate_expiry_time", Json());
    if (!text.is_string()) continue;
    if (const Result<WallTime> time = parse_time(text.get<std::string>())) expiry_times[host.value("name", "")] = *time;
  }
}

}  // namespace

bool has_status_warnings(const AdminOperation& operation) {
  return operation.name == "group.status" || operation.name == "group.list";
}

void add_warning(Json& result, const std::string& warning) {
  Json& warnings = result["warnings"];
  if (std::find(warnings.begin(), warnings.end(), warning) == warnings.end()) warnings.push_back(warning);
  if (result.contains("health")) result["health"] = get_health_name(compute_health(result));
}

void add_shared_warning(Json& result, const std::string& warning) {
  add_warning(result, warning);
  if (!result.contains("groups")) return;
  for (Json& status : result["groups"]) add_warning(status, warning);
}

ExpiryTimes list_host_expiry_times(const Json& result) {
  ExpiryTimes expiry_times;
  if (!result.contains("groups")) {
    add_host_expiry_times(result, expiry_times);
  } else {
    for (const Json& status : result["groups"]) add_host_expiry_times(status, expiry_times);
  }
  return expiry_times;
}

void add_node_expiry_warnings(Json& result, const ExpiryTimes& appliance_expiry_times, WallTime now) {
  add_expiry_warnings(result, appliance_expiry_times, now);
  if (!result.contains("groups")) return add_expiry_warnings(result, list_host_expiry_times(result), now);
  for (Json& status : result["groups"]) {
    add_expiry_warnings(status, list_host_expiry_times(status), now);
    for (const Json& warning : status["warnings"]) add_warning(result, warning);
  }
}

void add_expiry_warnings(Json& result, const ExpiryTimes& expiry_times, WallTime now) {
  result.emplace("warnings", Json::array());
  for (const auto& [holder, expiry_time] : expiry_times) {
    if (expiry_time > now + kExpiryWarningPeriod) continue;
    add_shared_warning(
        result,
        fmt::format("the certificate of {} or its authority expires at {}; renew it with `tidemark certificate issue`",
                    holder, format_time(expiry_time)));
  }
}

}  // namespace tidemark
