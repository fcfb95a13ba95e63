// A primary's changes to the members and the active standby within its view.
#pragma once

#include <map>
#include <string>

#include "recovery/witness/commit_recorder.h"

namespace tidemark {

class CopySetUpdater {
 public:
  CopySetUpdater(LocalCopy& copy, Replicator& replicator, CommitRecorder& recorder);

  // Empty unless a change to the set has failed.
  const std::string& get_problem() const { return problem_; }

 private:
  struct Plan {
    MemberKinds members;
    std::string standby;
    std::map<std::string, std::string> removal_reasons;
  };

  Task<> maintain_members();
  Task<Status> update_members();
  void update_links(const Versioned<pb::CopySet>& copy_set);
  Plan plan_members(const pb::CopySet& copy_set) const;
  std::string plan_standby(const pb::CopySet& copy_set, const MemberKinds& members) const;
  Task<Status> commit_plan(Versioned<pb::CopySet> copy_set, Plan plan, Transaction transaction);

  LocalCopy& copy_;
  Replicator& replicator_;
  CommitRecorder& recorder_;
  // Named by transactions that may still commit, which is possible while the set has `proposal_revision_`.
  MemberKinds proposed_members_;
  int64_t proposal_revision_ = 0;
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace tidemark
