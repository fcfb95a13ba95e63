// Keeps the groups' specifications in the data directory, so that the copies can be served after etcd has lost them.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "control/appliance_context.h"
#include "protocol/group.pb.h"
#include "recovery/etcd_guard.h"

namespace tidemark {

// A stored specification is replaced only by one that includes it. Any other is offered to the group's coordinator
// under kLostSpecPrefix; see coordinator/spec_recovery.h. It is *abandoned* instead if the serving site and every
// stream have continued without it.
class SpecArchive {
 public:
  // Takes this appliance's copies of an abandoned specification out of use. Returns false if one is running.
  using AbandonCopies = std::function<Task<Result<bool>>(pb::GroupSpec)>;

  SpecArchive(ApplianceContext& context, EtcdGuard& etcd_guard, AbandonCopies abandon_copies);

  // Reads the file, and starts to follow the mirror. A file that cannot be read stores nothing.
  Task<> start();
  // Whether `spec` lacks stored changes. The group's copies must not act on it.
  bool is_outdated(const pb::GroupSpec& spec) const;

 private:
  Task<> run();
  void update_specs();
  Task<> save_specs();
  // Returns a transaction without writes if etcd needs nothing of `stored`.
  Transaction build_offer(const pb::GroupSpec& stored) const;
  Task<> offer_or_abandon(pb::GroupSpec stored);
  // Fails if only the source site could tell, and does not.
  Task<Result<bool>> is_abandoned(pb::GroupSpec stored);
  // Whether etcd has since had another stored group with that name.
  bool is_replaced(const pb::GroupSpec& stored) const;

  ApplianceContext& context_;
  EtcdGuard& etcd_guard_;
  const AbandonCopies abandon_copies_;
  const std::string path_;
  std::map<uint64_t, pb::GroupSpec> specs_;           // By group id.
  std::map<std::string, uint64_t> latest_group_ids_;  // By name.
  std::set<uint64_t> offering_group_ids_;
  bool has_unsaved_specs_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
