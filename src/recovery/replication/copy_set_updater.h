// A primary's changes to the in-sync set within its view, and to the stream's checkpoint.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "recovery/replication/replicator.h"

namespace tidemark {

// Commits never wait for a checkpoint. The acknowledgement of a client's write does, because after a power loss nothing
// else shows that every disk lacks the write.
class CopySetUpdater {
 public:
  CopySetUpdater(CopyContext& context, const CopyStore& store, Replicator& replicator);

  // Empty unless a change to the set has failed.
  const std::string& get_problem() const { return problem_; }

  // These wait until the checkpoint has the committed `position`, or the committed writes to `image_id`. If etcd takes
  // over 1 s they return without it, and later calls return at once until etcd has recovered.
  Task<> wait_for_position_checkpoint(StreamPosition position);
  Task<> wait_for_image_checkpoint(std::string image_id);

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
  void request_checkpoint();
  Task<> wait_for_checkpoint(std::function<bool(const pb::CopyProgress&)> predicate);
  Task<> write_requested_checkpoints();
  void add_checkpoint(Transaction& transaction);
  pb::CopyProgress get_committed_progress() const;

  CopyContext& context_;
  const CopyStore& store_;
  Replicator& replicator_;
  // Named by transactions that may still commit, which is possible while the set has `proposal_revision_`.
  std::set<std::string> proposed_members_;
  int64_t proposal_revision_ = 0;
  std::string problem_;
  bool is_checkpoint_requested_ = false;
  Signal checkpoint_requested_;
  Signal checkpoint_written_;
  TaskScope tasks_;
};

}  // namespace tidemark
