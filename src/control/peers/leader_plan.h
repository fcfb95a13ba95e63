// Chooses the groups whose leadership moves to even out a site's appliances. It does no I/O.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace tidemark {

struct LedGroup {
  std::string name;
  double weight = 1;
  bool is_movable = true;
};

// By appliance. It has an entry for each one that may give or take groups.
using LedGroups = std::map<std::string, std::vector<LedGroup>>;

struct LeaderMove {
  std::string group;
  std::string from_appliance;
  std::string to_appliance;
  // The difference between the two is large enough to start balancing. Smaller ones only continue it.
  bool exceeds_tolerance = false;
};

// The cost of leading a group, as a multiple of that of an empty one.
double compute_leader_weight(size_t stream_count, double gsns_per_second);

// Returns the moves in order. Each narrows the difference between two appliances, and no group moves twice.
std::vector<LeaderMove> plan_leader_moves(LedGroups groups);

}  // namespace tidemark
