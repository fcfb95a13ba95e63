// Plans the standbys, and the moves of copies that even out the site, once for all coordinators of an appliance.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "control/appliance_context.h"
#include "coordinator/placement/load_model.h"
#include "coordinator/placement/standby_planner.h"

namespace tidemark::coordinator {

// Returns the streams of `spec` whose copies are all complete, reachable and where the placement names them.
std::vector<const pb::StreamSpec*> list_movable_streams(const ApplianceContext& appliance, const pb::GroupSpec& spec);

// Returns the site's model, with its disks and the transfers in progress.
LoadModel create_balancing_model(const ApplianceContext& appliance);

struct PlacementPlan {
  bool is_empty() const { return changes.empty() && standbys.empty() && overrides.empty(); }

  std::vector<PlacementChange> changes;
  std::map<StreamId, std::string> standbys;        // Those that change, of other streams.
  std::map<StreamId, StandbyOverrides> overrides;  // Likewise.
};

// Every appliance derives the same changes from the same etcd revision, and makes those of the groups that it leads.
class SiteBalancer {
 public:
  using PlanHandler = std::function<void(PlacementPlan)>;

  explicit SiteBalancer(ApplianceContext& appliance);

  void add_group(const std::string& group, PlanHandler handler) { handlers_[group] = std::move(handler); }
  void remove_group(const std::string& group) { handlers_.erase(group); }
  // Returns a recent result of create_balancing_model. The reference is valid until the next call.
  const LoadModel& get_shared_model();

 private:
  Task<> balance_periodically();
  void dispatch_plan(const PlacementPlan& plan) const;

  ApplianceContext& appliance_;
  std::map<std::string, PlanHandler> handlers_;
  std::optional<LoadModel> shared_model_;
  MonotonicTime shared_model_time_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
