// Keeps the groups' specifications in the data directory, so that the copies can be served after etcd has lost them.
#pragma once

#include <map>
#include <string>

#include "control/appliance_context.h"
#include "protocol/group.pb.h"
#include "recovery/etcd_guard.h"

namespace tidemark {

// A stored specification is replaced only by one that includes it. Any other is offered to the group's coordinator
// under kLostSpecPrefix; see coordinator/spec_recovery.h.
class SpecArchive {
 public:
  SpecArchive(ApplianceContext& context, const EtcdGuard& etcd_guard);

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

  ApplianceContext& context_;
  const EtcdGuard& etcd_guard_;
  const std::string path_;
  std::map<uint64_t, pb::GroupSpec> specs_;  // By group id.
  bool has_unsaved_specs_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
