#include "api/status_warnings.h"

namespace tidemark {
namespace {

constexpr Duration kExpiryWarningPeriod = std::chrono::days(30);

}  // namespace

bool has_status_warnings(const AdminOperation& operation) {
  return operation.name == "group.status" || operation.name == "group.list";
}

void add_warning(Json& result, const std::string& warning) {
  Json& warnings = result["warnings"];
  if (std::find(warnings.begin(), warnings.end(), warning) == warnings.end()) warnings.push_back(warning);
}

void add_expiry_warning(Json& result, const std::string& holder, WallTime expiry_time, WallTime now) {
  result.emplace("warnings", Json::array());
  if (expiry_time > now + kExpiryWarningPeriod) return;
  add_warning(result, fmt::format("the certificate of {} or its authority expires at {}; replace it with `tidemark "
                                  "certificate issue`",
                                  holder, format_time(expiry_time)));
}

}  // namespace tidemark
