#include "cli/plans/plan_file.h"

#include "base/units.h"
#include "config/table_reader.h"

namespace tidemark::cli {
namespace {

Result<std::string> convert_unique_name(const char* kind, std::set<std::string>& used_names, const std::string& name) {
  RETURN_IF_ERROR(validate_name(kind, name));
  if (!used_names.insert(name).second)
    return make_error(ErrorCode::kInvalidArgument, "{}={} is listed twice", kind, name);
  return name;
}

Result<std::string> convert_choice(const char* first, const char* second, const std::string& text) {
  if (text == first || text == second) return text;
  return make_error(ErrorCode::kInvalidArgument, "{:?} is neither {} nor {}", text, first, second);
}

}  // namespace

Result<RecoveryPlan> load_recovery_plan(const std::string& path) {
  RecoveryPlan plan{.name = std::filesystem::path(path).stem()};
  std::set<std::string> tier_names;
  std::set<std::string> group_names;
  const TextConverter keep_text = [](const std::string& text) { return text; };
  const auto read_tier = [&](TableReader& reader) {
    PlanTier& tier = plan.tiers.emplace_back();
    reader.read_text("name", tier.name, KeyPresence::kRequired,
                     std::bind_front(convert_unique_name, "tier", std::ref(tier_names)));
    reader.read_list("groups", tier.groups, KeyPresence::kRequired,
                     std::bind_front(convert_unique_name, "group", std::ref(group_names)));
    for (const char* key : {"stop", "before", "after", "check", "cleanup"})
      reader.read_text(key, tier.hooks[key], KeyPresence::kOptional, keep_text);
    reader.read_duration("timeout", tier.hook_timeout, {100ms, 24h});
  };
  RETURN_IF_ERROR(TableReader::read_file(path, [&](TableReader& reader) {
    reader.read_text("name", plan.name, KeyPresence::kOptional, keep_text);
    reader.read_text("action", plan.action, KeyPresence::kOptional,
                     std::bind_front(convert_choice, "failover", "switchover"));
    if (plan.action == "switchover")
      reader.read_text("to", plan.target_site, KeyPresence::kRequired,
                       std::bind_front(convert_choice, "source", "recovery"));
    reader.read_duration("maximum_data_loss", plan.maximum_data_loss, {1ms, 365 * 24h});
    reader.read_table_array("tier", read_tier);
    if (plan.tiers.empty()) reader.add_error("tier", "a plan needs at least one [[tier]]");
  }));
  return plan;
}

}  // namespace tidemark::cli
