// A recovery plan; see docs/plans.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tidemark::cli {

struct PlanTier {
  std::string name;
  std::vector<std::string> groups;
  std::map<std::string, std::string> hooks;  // Shell commands, by key. An absent one is empty.
  Duration hook_timeout = 10min;
};

struct RecoveryPlan {
  std::string name;
  std::string action = "failover";  // Or "switchover".
  std::string target_site;          // Of a switchover.
  Duration maximum_data_loss{};     // A test of an older point fails. 0 for no limit.
  std::vector<PlanTier> tiers;
};

// An error in the content is kInvalidArgument, and names its line.
Result<RecoveryPlan> load_recovery_plan(const std::string& path);

}  // namespace tidemark::cli
