#include "coordinator/placement/standby_planner.h"

#include <optional>

#include "control/copy_sets.h"

namespace tidemark::coordinator {
namespace {

// A standby is replaced if it would take more than another by both this ratio and this share of the stream's weight.
constexpr double kStandbyChangeRatio = 1.25;
constexpr double kStandbyChangeShare = 0.75;

struct StandbyRank {
  auto operator<=>(const StandbyRank&) const = default;

  bool is_unsuitable = false;
  double takeover_weight = 0;  // Summed over the stream's appliances.
  double total_weight = 0;
  std::string_view appliance;
};

}  // namespace

StandbyPlanner::StandbyPlanner(const std::set<std::string>& appliances) {
  for (const std::string& appliance : appliances) takeovers_[appliance] = {};
}

void StandbyPlanner::count_standby(const pb::StreamSpec& stream, const std::string& standby, double weight) {
  const auto entry = takeovers_.find(standby);
  if (entry == takeovers_.end()) return;
  for (const std::string& member : stream.appliances()) entry->second.weights[member] += weight;
  entry->second.total_weight += weight;
}

std::string StandbyPlanner::choose_standby(const pb::StreamSpec& stream, double weight,
                                           const AppliancePredicate& is_suitable) {
  count_stream(stream, -weight);
  // The loss of an only copy leaves no primary that could use a standby.
  if (stream.appliances_size() < 2) return "";
  std::optional<StandbyRank> best;
  std::optional<StandbyRank> present;
  for (auto& [name, takeovers] : takeovers_) {
    if (contains_name(stream.appliances(), name)) continue;
    StandbyRank rank{.is_unsuitable = !is_suitable(name), .total_weight = takeovers.total_weight, .appliance = name};
    for (const std::string& member : stream.appliances()) rank.takeover_weight += takeovers.weights[member];
    if (!best || rank < *best) best = rank;
    if (name == stream.standby()) present = rank;
  }
  if (!best) return "";
  const bool keeps_present = present && present->is_unsuitable == best->is_unsuitable &&
                             present->takeover_weight <= std::max(best->takeover_weight * kStandbyChangeRatio,
                                                                  best->takeover_weight + weight * kStandbyChangeShare);
  std::string standby((keeps_present ? present : best)->appliance);
  count_standby(stream, standby, weight);
  return standby;
}

}  // namespace tidemark::coordinator
