// Hands groups that this appliance leads over to less loaded ones; see docs/internals/placement.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "control/appliance_context.h"
#include "control/peers/group_coordinator.h"
#include "control/peers/leader_plan.h"

namespace tidemark {

// Every appliance plans the moves of the whole site from its mirror, and makes those of its own groups.
class LeaderBalancer {
 public:
  // Returns nullptr unless this process leads the group.
  using CoordinatorFinder = std::function<GroupCoordinator*(const std::string& group)>;
  // Whether the appliance may lead groups at present.
  using EligibilityCheck = std::function<bool(const pb::ApplianceRecord&)>;

  LeaderBalancer(ApplianceContext& context, CoordinatorFinder find_coordinator, EligibilityCheck is_eligible);

 private:
  struct ApplianceHistory {
    uint64_t incarnation = 0;
    std::optional<MonotonicTime> eligibility_time;  // Since when it has been eligible.
    int failure_count = 0;
  };

  struct OwnGroup {
    int64_t leader_revision = 0;
    MonotonicTime start_time;
    MonotonicTime sample_time;
    uint64_t sampled_gsn_count = 0;
    double peak_gsns_per_second = 0;
  };

  Task<> balance_periodically();
  void observe_appliances();
  void record_failure(ApplianceHistory& history) const;
  bool has_settled(const ApplianceHistory& history) const;
  void observe_own_groups();
  Task<> publish_loads();
  bool is_movable(const std::string& group) const;
  std::vector<LeaderMove> plan_own_moves() const;
  Task<> make_moves();
  Task<Status> hand_over_group(LeaderMove move);

  ApplianceContext& context_;
  CoordinatorFinder find_coordinator_;
  EligibilityCheck is_eligible_;
  std::map<std::string, ApplianceHistory> appliances_;
  std::map<std::string, OwnGroup> own_groups_;
  bool is_balancing_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
