#include "control/upgrade/upgrade_plan.h"

#include <fmt/ranges.h>

namespace tidemark {
namespace {

bool is_host_node(const Json& node) { return node.at("role") == "splitter"; }

// It may be retired, because nothing removes a host's record.
bool is_unprotected_host(const Json& node) { return is_host_node(node) && node.at("groups").empty(); }

uint16_t get_maximum_version(const Json& node) {
  const Json& version = node.at("maximum_cluster_version");
  return version.is_null() ? 0 : version.get<uint16_t>();
}

}  // namespace

std::string format_node_names(std::vector<std::string> names) {
  constexpr size_t kMaximumNameCount = 8;
  const size_t name_count = names.size();
  if (name_count <= kMaximumNameCount) return fmt::format("{}", fmt::join(names, ","));
  names.resize(kMaximumNameCount);
  return fmt::format("{} and {} more", fmt::join(names, ","), name_count - kMaximumNameCount);
}

UpgradePlan plan_upgrade(const VersionSurvey& survey, const std::set<std::string>& omitted_hosts) {
  UpgradePlan plan{.target_version = survey.cluster_version, .blockers = survey.errors};
  for (const Json& node : survey.nodes) {
    if (!is_unprotected_host(node)) plan.target_version = std::max(plan.target_version, get_maximum_version(node));
  }
  const bool is_pending = plan.target_version > survey.cluster_version;
  std::vector<std::string> outdated_appliances;
  std::vector<std::string> silent_appliances;
  std::vector<std::string> outdated_hosts;
  for (const Json& node : survey.nodes) {
    const std::string name = node.at("name");
    if (get_maximum_version(node) >= plan.target_version) {
      if (!node.value("alive", true) && is_pending) silent_appliances.push_back(name);
    } else if (!is_host_node(node)) {
      outdated_appliances.push_back(name);
    } else if (is_unprotected_host(node)) {
      plan.unprotected_hosts.push_back(name);
    } else if (omitted_hosts.contains(name)) {
      plan.omitted_hosts.push_back(node);
    } else {
      outdated_hosts.push_back(name);
    }
  }
  if (!outdated_appliances.empty()) {
    plan.blockers.push_back(fmt::format("appliances={} do not support cluster_version={}; upgrade them",
                                        format_node_names(outdated_appliances), plan.target_version));
  }
  // The new release may be the cause.
  if (!silent_appliances.empty()) {
    plan.blockers.push_back(fmt::format("appliances={} do not answer; start them, or run `tidemark appliance remove`",
                                        format_node_names(silent_appliances)));
  }
  if (!outdated_hosts.empty()) {
    plan.blockers.push_back(fmt::format("hosts={} do not support cluster_version={}; upgrade them{}",
                                        format_node_names(outdated_hosts), plan.target_version,
                                        is_pending ? ", or pass --without-host for each that is down" : ""));
  }
  return plan;
}

}  // namespace tidemark
