// Keeps a recovery appliance from using an etcd that is older than what it has acted on, or is the source site's.
#pragma once

#include <map>
#include <string>

#include "control/appliance_context.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// Records in the data directory how far each group's keys have advanced, and is the mirror's StoreCheck. It compares
// keys and not etcd's revision, which a restored etcd soon reaches again. An etcd that lacks a group passes, because
// the copies of an unknown group stay untouched.
class EtcdGuard {
 public:
  explicit EtcdGuard(ApplianceContext& context);
  EtcdGuard(const EtcdGuard&) = delete;
  ~EtcdGuard();

  // False if the operator has deleted the file since etcd last had the group.
  bool may_have_record(uint64_t group_id) const { return !is_loaded_ || groups_.contains(group_id); }

 private:
  Task<> run();
  Task<Status> load_progress();
  void update_progress();
  Task<Status> check_store(const StoreSnapshot& snapshot);

  ApplianceContext& context_;
  const std::string path_;
  bool is_loaded_ = false;
  std::map<uint64_t, pb::EtcdProgress::Group> groups_;  // By group id.
  bool has_unsaved_progress_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
