#include "cli/group_check.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "api/http_mapping.h"
#include "api/status_merge.h"
#include "cli/admin_connection.h"
#include "cli/table.h"
#include "control/monitoring/group_health.h"

namespace tidemark::cli {
namespace {

// A known outage outranks an unknown status.
Health get_worse_health(Health first, Health second) {
  return first == Health::kCritical || second == Health::kCritical ? Health::kCritical : std::max(first, second);
}

Output create_health_output(Health health, Json details, const std::string& summary) {
  const std::string name(get_health_name(health));
  details["status"] = name;
  return {details, fmt::format("{}: {}\n", boost::to_upper_copy(name), summary), std::to_underlying(health)};
}

Result<Json> query_groups(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  Json values = Json::object();
  if (arguments.is_given("--site")) values["site"] = arguments.get_text("--site");
  if (arguments.is_given("GROUP")) values["group"] = arguments.get_text("GROUP");
  return client->execute_blocking(values.contains("group") ? "group.status" : "group.list", values);
}

}  // namespace

Output evaluate_health(const Result<Json>& result) {
  if (!result) {
    return create_health_output(Health::kUnknown, describe_error(result.error()),
                                format_value("", result.error().message));
  }
  const Json statuses = result->value("groups", Json::array({*result}));
  Json problems = result->value("warnings", Json::array());
  if (statuses.empty() && result->contains(kUnconfirmedListField))
    return create_health_output(Health::kUnknown, {{"problems", problems}}, format_value("problems", problems));
  if (statuses.empty()) problems.push_back("there are no groups");
  Health health = problems.empty() ? Health::kOk : Health::kWarning;
  for (const Json& status : statuses) {
    const Health group_health = compute_health(status);
    if (group_health == Health::kOk) continue;
    health = get_worse_health(health, group_health);
    Json reasons = status.value("reasons", Json());
    for (const Json& warning : status.value("warnings", Json())) {
      if (std::find(problems.begin(), problems.end(), warning) == problems.end()) reasons.push_back(warning);
    }
    problems.push_back(fmt::format("{} is {}{}", status.value("group", ""), status.value("state", ""),
                                   reasons.empty() ? "" : " (" + format_value("reasons", reasons) + ')'));
  }
  const std::string summary = problems.empty() ? fmt::format("{0} of {0} groups are protected", statuses.size())
                                               : format_value("problems", problems);
  return create_health_output(health, {{"problems", problems}}, summary);
}

Command create_check_command() {
  return {.name = "group check",
          .summary = "Check the groups for a monitoring system",
          .description =
              "Prints one line and exits like a Nagios plugin: 0 if every group is protected, 1 for a warning "
              "(degraded, not replicating, a certificate about to expire), 2 if a group is lagging or cannot fail "
              "over, and 3 if "
              "the status is unknown.",
          .parameters = {{"GROUP", ValueType::kName, "The group to check (default: all)"},
                         create_site_parameter("Check this site's view instead of combining both"),
                         create_config_parameter()},
          .examples = {"tidemark group check", "tidemark group check db --site recovery"},
          .run = [](const Arguments& arguments) { return evaluate_health(query_groups(arguments)); }};
}

}  // namespace tidemark::cli
