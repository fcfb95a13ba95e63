#include "cli/plans/plan_progress.h"

#include <set>

namespace tidemark::cli {
namespace {

bool is_same_step(const Json& left, const Json& right) {
  return std::ranges::all_of(std::array{"tier", "step", "group"},
                             [&](const char* key) { return left.value(key, "") == right.value(key, ""); });
}

auto find_last_attempt(auto& steps, const Json& record) {
  return std::find_if(steps.rbegin(), steps.rend(), [&](const Json& other) { return is_same_step(record, other); });
}

}  // namespace

void update_tier_names(const RecoveryPlan& plan, Json& report) {
  std::map<std::string, std::string> tiers_by_group;
  for (const PlanTier& tier : plan.tiers) {
    for (const std::string& group : tier.groups) tiers_by_group.emplace(group, tier.name);
  }
  std::set<std::string> taken_names;
  for (const Json& record : report.at("steps")) taken_names.insert(record.value("tier", ""));
  std::map<std::string, std::string> new_names;
  for (Json& record : report.at("steps")) {
    const auto tier = tiers_by_group.find(record.value("group", ""));
    if (tier == tiers_by_group.end()) continue;
    const std::string old_name = record.value("tier", "");
    const bool is_renamed = std::ranges::count(plan.tiers, old_name, &PlanTier::name) == 0;
    if (is_renamed && taken_names.insert(tier->second).second) new_names.emplace(old_name, tier->second);
    record["tier"] = tier->second;
  }
  for (Json& record : report.at("steps")) {
    const auto new_name = new_names.find(record.value("tier", ""));
    if (new_name != new_names.end()) record["tier"] = new_name->second;
  }
}

Json PlanProgress::get_step(const std::string& tier, const std::string& step, const std::string& group) const {
  Json record = {{"tier", tier}, {"step", step}};
  if (!group.empty()) record["group"] = group;
  const Json& steps = report_.at("steps");
  const auto stored = find_last_attempt(steps, record);
  return stored == steps.rend() ? record : *stored;
}

Status PlanProgress::save_step(const Json& record) {
  Json& steps = report_.at("steps");
  if (const auto stored = find_last_attempt(steps, record); stored == steps.rend() || stored->contains("error")) {
    steps.push_back(record);
  } else {
    *stored = record;
  }
  return save_report();
}

}  // namespace tidemark::cli
