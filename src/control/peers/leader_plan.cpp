#include "control/peers/leader_plan.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <tuple>

namespace tidemark {
namespace {

constexpr double kStreamsPerWeight = 16;
constexpr double kGsnsPerSecondPerWeight = 2000;
// Balancing starts only if two appliances differ by more than both of these.
constexpr double kToleratedWeightDifference = 3;
constexpr double kToleratedWeightRatio = 1.25;
// A group is at most this share of the difference that it narrows, so only a large change of weights moves it back.
constexpr double kMaximumDifferenceShare = 0.75;

struct LeaderLoad {
  std::string appliance;
  std::vector<LedGroup> groups;  // Without those that it takes.
  double weight = 0;
};

std::optional<LeaderMove> move_best_group(LeaderLoad& source, LeaderLoad& target) {
  const double difference = source.weight - target.weight;
  auto candidates = source.groups | std::views::filter([&](const LedGroup& group) {
                      return group.is_movable && group.weight <= difference * kMaximumDifferenceShare;
                    });
  const auto best = std::ranges::min_element(
      candidates, {}, [&](const LedGroup& group) { return std::abs(difference / 2 - group.weight); });
  if (best == candidates.end()) return std::nullopt;
  const bool exceeds_tolerance =
      difference > kToleratedWeightDifference && source.weight > target.weight * kToleratedWeightRatio;
  best->is_movable = false;
  source.weight -= best->weight;
  target.weight += best->weight;
  return LeaderMove{best->name, source.appliance, target.appliance, exceeds_tolerance};
}

// The least loaded appliance takes a group from the most loaded one that has a suitable group.
std::optional<LeaderMove> move_next_group(std::vector<LeaderLoad>& loads) {
  std::ranges::sort(loads, std::greater(),
                    [](const LeaderLoad& load) { return std::tie(load.weight, load.appliance); });
  for (LeaderLoad& source : loads) {
    if (auto move = move_best_group(source, loads.back())) return move;
  }
  return std::nullopt;
}

}  // namespace

double compute_leader_weight(size_t stream_count, double gsns_per_second) {
  return 1 + static_cast<double>(stream_count) / kStreamsPerWeight + gsns_per_second / kGsnsPerSecondPerWeight;
}

std::vector<LeaderMove> plan_leader_moves(LedGroups groups) {
  std::vector<LeaderLoad> loads;
  for (auto& [appliance, led_groups] : groups) {
    LeaderLoad& load = loads.emplace_back(appliance, std::move(led_groups));
    for (const LedGroup& group : load.groups) load.weight += group.weight;
  }
  std::vector<LeaderMove> moves;
  while (auto move = move_next_group(loads)) moves.push_back(std::move(*move));
  return moves;
}

}  // namespace tidemark
