// What `site recover` will import at the recovery site. Computing it changes nothing.
#pragma once

#include "control/catalog/site_poll.h"
#include "recovery/catalog/catalog_selection.h"

namespace tidemark {

struct RecoveryPlan {
  SitePoll poll;
  std::map<std::string, pb::GroupCatalog> restored_catalogs;  // By name. etcd keeps its own of the other groups.
  std::map<uint64_t, pb::GroupSpec> tombstones;               // By group id: those that etcd lacks.
  std::map<uint64_t, GroupAnswers> answers;                   // By group id, without the catalogs.
  std::vector<std::string> warnings;
  std::vector<std::string> unrecorded_export_names;  // Of the imported groups that may have lost a failover.
};

// `records` is the content of etcd.
Task<Result<RecoveryPlan>> compute_recovery_plan(ApplianceContext& context, RecordReader records,
                                                 const AdminRequest& request);

}  // namespace tidemark
