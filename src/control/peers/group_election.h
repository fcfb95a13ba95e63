// Elects one coordinator per group among the appliances of a site.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "control/appliance_context.h"
#include "control/peers/group_coordinator.h"
#include "control/store/etcd_probes.h"

namespace tidemark {

class LeaderBalancer;

// Claims the groups under kGroupPrefix that have no live and connected leader. It creates a coordinator for each
// group that this process leads, and destroys it when the leadership or the group ends. Enter a coordinator with
// run_in_scope.
class GroupElection {
 public:
  using Factory = std::function<std::unique_ptr<GroupCoordinator>(Leadership)>;

  GroupElection(ApplianceContext& context, Factory factory);
  ~GroupElection();

  // Returns kWrongNode unless this process leads `group`. The pointer is valid until the caller suspends.
  template <typename Coordinator>
  Result<Coordinator*> find_coordinator(const std::string& group) const {
    const auto entry = coordinators_.find(group);
    if (entry == coordinators_.end()) {
      return make_error(ErrorCode::kWrongNode, "appliance={} does not coordinate group={}", context_.config.name,
                        group);
    }
    return static_cast<Coordinator*>(entry->second.coordinator.get());
  }

 private:
  struct Entry {
    Leadership leadership;
    std::unique_ptr<GroupCoordinator> coordinator;
  };

  struct ObservedClaim {
    int64_t revision = 0;  // Of the leader record.
    MonotonicTime time;
    std::string appliance;
    std::string previous_appliance;
  };

  Task<> follow_leaders();
  void observe_claims();
  Task<> claim_groups();
  bool is_own_record(const pb::LeaderRecord& leader) const;
  bool is_disconnected(const std::string& appliance) const;
  bool is_eligible(const pb::ApplianceRecord& record) const;
  bool needs_leader(const std::string& group, const pb::LeaderRecord& leader);
  std::optional<size_t> find_candidate_rank(const std::string& group) const;
  bool should_claim(const std::string& group, const pb::LeaderRecord& leader);

  ApplianceContext& context_;
  Factory factory_;
  std::map<std::string, Entry> coordinators_;
  std::map<std::string, MonotonicTime> election_start_times_;
  std::map<std::string, ObservedClaim> claims_;
  EtcdProbes probes_{context_};
  std::unique_ptr<LeaderBalancer> balancer_;
  TaskScope tasks_;
};

}  // namespace tidemark
