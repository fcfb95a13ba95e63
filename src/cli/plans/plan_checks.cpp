#include "cli/plans/plan_checks.h"

#include <fmt/ranges.h>

namespace tidemark::cli {
namespace {

// As long as a switchover waits: standby hosts are not ready for a moment after a restart or a change of volumes.
constexpr Duration kSwitchoverReadinessTimeout = 10s;
constexpr Duration kSwitchoverReadinessPollInterval = 200ms;

Task<Status> check_switchover(AdminClient& client, std::string target_site, std::string group) {
  Runtime& runtime = client.get_runtime();
  const MonotonicTime deadline = runtime.get_monotonic_time() + kSwitchoverReadinessTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Json status, co_await client.execute("group.status", {{"group", group}}));
    const bool is_at_target = status.value("production_site", "source") == target_site;
    if (is_at_target && status.at("state") == "failed_over") {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "group={} has failed over from the {} site, so it returns there with `tidemark failback`",
                           group, target_site);
    }
    if (is_at_target || status.value("switchover_ready", Json()) == true) co_return Status();
    if (runtime.get_monotonic_time() >= deadline) {
      const std::vector<std::string> reasons =
          status.value("/standby/reasons"_json_pointer, std::vector<std::string>{"no standby hosts are known"});
      co_return make_error(ErrorCode::kFailedPrecondition, "group={} is not ready for a switchover: {}", group,
                           fmt::join(reasons, "; "));
    }
    co_await sleep_for(runtime, kSwitchoverReadinessPollInterval);
  }
}

}  // namespace

Task<Result<std::vector<std::string>>> check_plan_action(AdminClient& client, const RecoveryPlan& plan,
                                                         const Json& report, std::string group) {
  std::vector<std::string> warnings;
  if (plan.action == "switchover") {
    CO_RETURN_IF_ERROR(co_await check_switchover(client, plan.target_site, std::move(group)));
    co_return warnings;
  }
  Json arguments{{"group", group}, {"force", "true"}, {kDryRunArgument, "true"}};
  if (report.contains("at")) arguments["at"] = report.at("at");
  CO_ASSIGN_OR_RETURN(const Json result, co_await client.execute(plan.action, std::move(arguments)));
  for (const Json& warning : result.value("warnings", Json::array()))
    warnings.push_back(fmt::format("Group {}: {}", group, warning.get<std::string>()));
  co_return warnings;
}

}  // namespace tidemark::cli
