// Decides from the nodes' versions whether an upgrade can be finalized. It does no I/O.
#pragma once

#include <set>

#include "control/admin/admin_request.h"

namespace tidemark {

struct VersionSurvey {
  uint16_t cluster_version = 0;     // The highest that an answering appliance has.
  Json nodes = Json::array();       // The entries of `version.list`, of both sites and directions.
  std::vector<std::string> errors;  // One for each site and direction without a confirmed answer.
};

struct UpgradePlan {
  uint16_t target_version = 0;  // The highest that an appliance or a host of a group supports.
  std::vector<std::string> blockers;
  // These two are hosts whose release does not support `target_version`, and that do not block.
  std::vector<Json> omitted_hosts;
  std::vector<std::string> unprotected_hosts;
};

// A host counts with the release that it has reported last. `omitted_hosts` are those that the caller gives up.
UpgradePlan plan_upgrade(const VersionSurvey& survey, const std::set<std::string>& omitted_hosts = {});

// Names the first few nodes and counts the others.
std::string format_node_names(std::vector<std::string> names);

}  // namespace tidemark
