#include "cli/plans/plan_progress.h"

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
  return path_.empty() ? Status() : write_text_file(path_, serialize_json(report_));
}

}  // namespace tidemark::cli
