// Keeps a recovery appliance from using an etcd that is older than what it has acted on, or is the source site's.
#pragma once

#include <map>
#include <string>

#include "control/appliance_context.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// In the data directory. SpecArchive's file tells a deleted progress file from one that an earlier version never wrote.
inline const std::string kSpecArchiveName = "/specifications";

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
  // Whether a key of the group with `revision` may be from a snapshot that the operator has accepted.
  bool precedes_acceptance(uint64_t group_id, int64_t revision) const;
  // False after a timeout. Creating SpecArchive's file would then make the progress file look deleted.
  Task<bool> wait_for_first_save();

 private:
  Task<> run();
  Task<Status> load_progress();
  void update_progress();
  Task<Status> check_store(const StoreSnapshot& snapshot);

  ApplianceContext& context_;
  const std::string path_;
  bool is_loaded_ = false;
  bool is_accepting_ = false;  // The file was deleted, and the groups of the first mirror have no records yet.
  std::map<uint64_t, pb::EtcdProgress::Group> groups_;  // By group id.
  bool has_unsaved_progress_ = false;
  bool was_ever_saved_ = false;  // By any process.
  Signal save_attempted_;
  TaskScope tasks_;
};

}  // namespace tidemark
