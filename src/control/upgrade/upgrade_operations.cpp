#include "control/upgrade/upgrade_operations.h"

#include <fmt/ranges.h>

#include "control/pairing/paired_operations.h"
#include "control/upgrade/upgrade_plan.h"
#include "control/upgrade/version_list.h"
#include "control/upgrade/versioned_store.h"

namespace tidemark {
namespace {

constexpr Duration kVersionQueryTimeout = 5s;
// A running host reports within about a second.
constexpr Duration kAdoptionTimeout = 5s;
constexpr Duration kAdoptionPollInterval = 200ms;

Task<Result<Json>> query_direction(ApplianceContext& context, Direction direction, AdminRequest query) {
  co_return co_await run_with_timeout(context.runtime, kVersionQueryTimeout,
                                      direction == context.config.direction
                                          ? context.admin.execute(std::move(query))
                                          : execute_in_paired_direction(context, std::move(query)));
}

// Like every result, it names each site by its role in this appliance's direction.
Task<VersionSurvey> survey_versions(ApplianceContext& context, std::string principal) {
  std::vector<std::pair<Direction, Site>> parts;
  std::vector<Task<Result<Json>>> queries;
  for (const Direction direction : kDirections) {
    const bool is_paired = direction != context.config.direction;
    if (is_paired && context.config.paired_appliances.empty()) continue;
    for (const Site role : {Site::kRecovery, Site::kSource}) {
      parts.emplace_back(direction, is_paired ? get_opposite(role) : role);
      queries.push_back(
          query_direction(context, direction, {kVersionListOperation, {{"site", get_site_name(role)}}, principal}));
    }
  }
  std::vector<Result<Json>> answers = co_await wait_for_all(std::move(queries));
  VersionSurvey survey{.cluster_version = context.runtime.get_cluster_version().get_message_version()};
  for (size_t index = 0; index < answers.size(); ++index) {
    const auto [direction, site] = parts[index];
    Result<Json>& answer = answers[index];
    if (!answer || answer->contains(kUnconfirmedListField)) {
      survey.errors.push_back(fmt::format("the {} site has not listed its nodes of direction={}: {}",
                                          get_site_name(site), get_direction_name(direction),
                                          answer ? "its etcd does not answer" : answer.error().message));
    }
    if (!answer) continue;
    for (Json& node : answer->at("nodes")) {
      node["site"] = get_site_name(site);
      survey.nodes.push_back(std::move(node));
    }
  }
  co_return survey;
}

Json describe_upgrade(const VersionSurvey& survey) {
  const UpgradePlan plan = plan_upgrade(survey);
  const bool is_finalized = plan.target_version == survey.cluster_version;
  Json status{{"state", is_finalized            ? "finalized"
                        : plan.blockers.empty() ? "ready"
                                                : "in_progress"},
              {"cluster_version", survey.cluster_version},
              {"target_cluster_version", plan.target_version},
              {"reasons", Json::array()},
              {"warnings", Json::array()},
              {"nodes", survey.nodes}};
  status[is_finalized ? "warnings" : "reasons"] = plan.blockers;
  return status;
}

Task<Result<Json>> get_upgrade_status(ApplianceContext& context, AdminRequest request) {
  co_return describe_upgrade(co_await survey_versions(context, request.principal));
}

Task<Status> check_host_is_down(ApplianceContext& context, Json host, std::string principal) {
  const Direction direction = host.at("direction") == "forward" ? Direction::kForward : Direction::kReverse;
  const AdminRequest query{"group.status", {{"group", host.at("groups").at(0)}, {"site", "source"}}, principal};
  CO_ASSIGN_OR_RETURN(const Json status, co_await query_direction(context, direction, query));
  for (const Json& entry : status.at("hosts")) {
    if (entry.at("name") != host.at("name") || entry.at("presence") != "attached") continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "host={} is running, and would stop replicating; upgrade it, or stop its splitter",
                         host.at("name").get<std::string>());
  }
  co_return Status();
}

// Returns the plan if nothing blocks it.
Task<Result<UpgradePlan>> check_finalization(ApplianceContext& context, AdminRequest request, VersionSurvey survey) {
  const std::vector<std::string> omitted_names = request.get_list_argument("without_hosts");
  for (const std::string& name : omitted_names) {
    const auto is_named_host = [&](const Json& node) { return node.at("name") == name && node.contains("groups"); };
    if (survey.errors.empty() && std::ranges::none_of(survey.nodes, is_named_host))
      co_return make_error(ErrorCode::kNotFound, "host={} does not exist; see `tidemark upgrade status`", name);
  }
  const UpgradePlan plan = plan_upgrade(survey, {omitted_names.begin(), omitted_names.end()});
  if (plan.target_version == survey.cluster_version && survey.errors.empty()) co_return plan;
  if (!plan.blockers.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "cluster_version={} was not changed: {}",
                         survey.cluster_version, fmt::join(plan.blockers, "; "));
  }
  for (const Json& host : plan.omitted_hosts)
    CO_RETURN_IF_ERROR(co_await check_host_is_down(context, host, request.principal));
  // This appliance's own record is outdated until it has registered.
  CO_RETURN_IF_ERROR(
      check_version_support(context.runtime.get_cluster_version().get_release(), plan.target_version, "the upgrade"));
  co_return plan;
}

Task<Result<CommandPlan>> plan_finalization(ApplianceContext& context, AdminRequest request) {
  const VersionSurvey survey = co_await survey_versions(context, request.principal);
  CO_ASSIGN_OR_RETURN(const UpgradePlan upgrade, co_await check_finalization(context, request, survey));
  if (upgrade.target_version == survey.cluster_version)
    co_return CommandPlan{.consequences = {"Nothing changes: the upgrade is finalized."}, .needs_confirmation = false};
  CommandPlan plan;
  plan.consequences.push_back(fmt::format(
      "The cluster version of both sites rises from {} to {}. No node can return to the previous release afterwards, "
      "and that release cannot read the archives.",
      survey.cluster_version, upgrade.target_version));
  for (const Json& host : upgrade.omitted_hosts) {
    plan.warnings.push_back(
        fmt::format("Upgrade host {} before it starts. Until then it cannot replicate, and its writes may wait.",
                    host.at("name").get<std::string>()));
  }
  if (!upgrade.unprotected_hosts.empty()) {
    plan.warnings.push_back(fmt::format("These hosts are in no group, and must be upgraded before they join one: {}.",
                                        format_node_names(upgrade.unprotected_hosts)));
  }
  co_return plan;
}

// Returns the nodes that support the survey's version and have not reported that they store it.
std::vector<std::string> list_pending_nodes(const VersionSurvey& survey) {
  std::vector<std::string> names;
  for (const Json& node : survey.nodes) {
    if (!node.at("version").is_null() && node.at("cluster_version").get<uint16_t>() < survey.cluster_version &&
        node.at("maximum_cluster_version").get<uint16_t>() >= survey.cluster_version)
      names.push_back(node.at("name"));
  }
  return names;
}

// One transaction decides. Every other node learns the version from etcd or from its next message.
Task<Result<Json>> finalize_upgrade(ApplianceContext& context, AdminRequest request) {
  VersionSurvey survey = co_await survey_versions(context, request.principal);
  CO_ASSIGN_OR_RETURN(const UpgradePlan plan, co_await check_finalization(context, request, survey));
  if (const Status status = co_await commit_version_key(context.mirror, plan.target_version); !status) {
    co_return make_error(ErrorCode::kUnavailable, "cluster_version={} may take effect, so downgrade no node: {}",
                         plan.target_version, status.error().message);
  }
  const MonotonicTime deadline = context.runtime.get_monotonic_time() + kAdoptionTimeout;
  while (true) {
    survey = co_await survey_versions(context, request.principal);
    if (list_pending_nodes(survey).empty() || context.runtime.get_monotonic_time() >= deadline) break;
    co_await sleep_for(context.runtime, kAdoptionPollInterval);
  }
  Json status = describe_upgrade(survey);
  if (const std::vector<std::string> names = list_pending_nodes(survey); !names.empty()) {
    status["warnings"].push_back(fmt::format("nodes={} have not stored cluster_version={} yet, and do once they run",
                                             format_node_names(names), survey.cluster_version));
  }
  co_return status;
}

}  // namespace

void add_upgrade_operations(ApplianceContext& context) {
  context.admin.add_handler(kVersionListOperation, std::bind_front(list_node_versions, std::ref(context)));
  context.admin.add_handler("upgrade.status", std::bind_front(get_upgrade_status, std::ref(context)));
  context.admin.add_handler("upgrade.finalize", std::bind_front(finalize_upgrade, std::ref(context)));
  context.admin.add_guard("upgrade.finalize", {std::bind_front(plan_finalization, std::ref(context))});
}

}  // namespace tidemark
