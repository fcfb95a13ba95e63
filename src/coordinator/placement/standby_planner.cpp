#include "coordinator/placement/standby_planner.h"

#include <optional>

#include "control/copy_sets.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// A standby is replaced if it would take more than another by both this ratio and this share of the stream's weight.
constexpr double kStandbyChangeRatio = 1.25;
constexpr double kStandbyChangeShare = 0.75;

struct StandbyRank {
  auto operator<=>(const StandbyRank&) const = default;

  bool is_unsuitable = false;
  double takeover_weight = 0;  // Summed over the members.
  double total_weight = 0;
  std::string_view appliance;
};

std::vector<std::string> list_members(const pb::StreamSpec& stream) {
  return {stream.appliances().begin(), stream.appliances().end()};
}

}  // namespace

StandbyPlanner::StandbyPlanner(const std::set<std::string>& appliances) {
  for (const std::string& appliance : appliances) takeovers_[appliance] = {};
}

void StandbyPlanner::count_standby(const std::vector<std::string>& members, const std::string& standby, double weight) {
  const auto entry = takeovers_.find(standby);
  if (entry == takeovers_.end()) return;
  for (const std::string& member : members) entry->second.weights[member] += weight;
  entry->second.total_weight += weight;
}

void StandbyPlanner::count_stream(const pb::StreamSpec& stream, double weight) {
  count_standby(list_members(stream), stream.standby(), weight);
}

void StandbyPlanner::count_overrides(const pb::StreamSpec& stream, double weight) {
  for (const std::string& member : stream.appliances())
    count_standby({member}, get_member_standby(stream, member), weight);
}

std::string StandbyPlanner::choose_standby(const pb::StreamSpec& stream, double weight,
                                           const AppliancePredicate& is_suitable) {
  return replace_standby(stream, list_members(stream), stream.standby(), weight, is_suitable);
}

StandbyOverrides StandbyPlanner::choose_overrides(const pb::StreamSpec& stream, double weight,
                                                  const AppliancePredicate& is_suitable) {
  StandbyOverrides overrides;
  for (const std::string& member : stream.appliances()) {
    const std::string standby =
        replace_standby(stream, {member}, get_member_standby(stream, member), weight, is_suitable);
    if (standby.empty() || standby == stream.standby()) continue;
    pb::StreamSpec::StandbyOverride& entry = *overrides.Add();
    entry.set_member(member);
    entry.set_standby(standby);
  }
  return overrides;
}

std::string StandbyPlanner::replace_standby(const pb::StreamSpec& stream, const std::vector<std::string>& members,
                                            const std::string& present_standby, double weight,
                                            const AppliancePredicate& is_suitable) {
  count_standby(members, present_standby, -weight);
  // The loss of an only copy leaves no primary that could use a standby.
  if (stream.appliances_size() < 2) return "";
  std::optional<StandbyRank> best;
  std::optional<StandbyRank> present;
  for (auto& [name, takeovers] : takeovers_) {
    if (contains_name(stream.appliances(), name)) continue;
    StandbyRank rank{.is_unsuitable = !is_suitable(name), .total_weight = takeovers.total_weight, .appliance = name};
    for (const std::string& member : members) rank.takeover_weight += takeovers.weights[member];
    if (!best || rank < *best) best = rank;
    if (name == present_standby) present = rank;
  }
  if (!best) return "";
  const bool keeps_present = present && present->is_unsuitable == best->is_unsuitable &&
                             present->takeover_weight <= std::max(best->takeover_weight * kStandbyChangeRatio,
                                                                  best->takeover_weight + weight * kStandbyChangeShare);
  std::string standby((keeps_present ? present : best)->appliance);
  count_standby(members, standby, weight);
  return standby;
}

}  // namespace tidemark::coordinator
