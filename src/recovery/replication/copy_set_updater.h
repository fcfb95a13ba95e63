// A primary's changes to the in-sync set within its view, and to the stream's checkpoint.
#pragma once

#include <map>
#include <set>
#include <string>

#include "recovery/replication/replicator.h"

namespace tidemark {

// Uses etcd only once per view, and when the set must change, the primary is the sole member, or the group is
// synchronous or failed over. Commits never wait for a checkpoint.
class CopySetUpdater {
 public:
  CopySetUpdater(CopyContext& context, const CopyStore& store, Replicator& replicator);

  // Empty unless a change to the set has failed.
  const std::string& get_problem() const { return problem_; }

 private:
  struct Plan {
    std::set<std::string> members;
    std::map<std::string, std::string> removal_reasons;
  };

  Task<> maintain_members();
  Task<Status> update_members();
  void update_links(const Versioned<pb::CopySet>& copy_set);
  Plan plan_members(const pb::CopySet& copy_set) const;
  Task<Status> commit_plan(Versioned<pb::CopySet> copy_set, Plan plan, Transaction transaction);
  Task<> checkpoint_periodically();
  Task<> write_checkpoint();
  pb::CopyProgress get_committed_progress() const;

  CopyContext& context_;
  const CopyStore& store_;
  Replicator& replicator_;
  // Named by transactions that may still commit, which is possible while the set has `proposal_revision_`.
  std::set<std::string> proposed_members_;
  int64_t proposal_revision_ = 0;
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace tidemark
